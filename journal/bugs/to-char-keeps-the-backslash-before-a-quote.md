# Small wrong values: escapes in templates, `::oid`, `::name` and the ctype

Found by independent model-run testing of a7eaf504.

| wrong | cause | fix |
| --- | --- | --- |
| `to_char(d, '\"YYYY\"')` gave `\YYYY\` | Templates knew no escapes, and took an unclosed quote for a character | They read as PostgreSQL's, in `to_date` and `to_timestamp` too. Only a call whose template may need it gets a revision, so a stored `USING` keeps its results |
| `(-1)::oid` gave -1, and `4294967296::oid` no error | The cast was one to `bigint` | An `integer` or a text wraps around, and other values outside 32 bits get `22003` |
| `::name` kept 70 characters | The cast was one to `text` | It cuts at 63 bytes, between characters |
| `\l` showed the ctype `C`, in which `upper('é')` is `é` | The catalog was wrong | It shows `C.UTF-8`. Changing `upper` would have changed stored indexes, and the tests' PostgreSQL has always had that ctype |

**Tests.** `expressions.sql` in `SqlMatchesPostgresTest`, `StoredExpressionsTest` and `ClientToolsTest`.
