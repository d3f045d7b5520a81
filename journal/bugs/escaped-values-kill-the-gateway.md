# Values that grow as they are quoted ended the gateway

**Found by:** The project's own records, which left the gateway's own functions out of the test of long arguments.

**How it showed.** Eight clients that each ran `quote_ident`, `quote_literal` or `json_each` on a text of 15 million quotes ended a gateway of 512MB. So did `json_agg` of as many control characters, and with those the test ended it with one client.

**Cause.** A function's arguments took room before it ran, but its result only afterwards. JSON makes a control character six, and `String.replace` keeps four bytes for each match.

**Fix.** Quoting, `replace`, `regexp_replace`, `format`, `concat` and the printing of a `jsonb` or an array take their result's room first, and most know its length before they allocate.
That room counts towards no limit of a row, so a stored expression gives what it gave.

**Wrong guess.** A first sweep of 45,000 calls found nothing. It had one client and only characters of one byte, and its longest texts were over the limit of `repeat`.

**Cost.** Such a call can now get `53200` where it used to pass on free heap that nobody had counted. Quoting reads its text twice.

**Tests.** `LongGatewayArgumentsTest` calls every function of the session, of rows, of groups and of windows by its registered name. `ResultRoomTest` holds the room. Only the script has several clients, and so covers `quote_ident` and a record's fields.
