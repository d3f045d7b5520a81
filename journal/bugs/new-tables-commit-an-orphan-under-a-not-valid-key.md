# A NOT VALID check was run on a new table's earlier rows

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A transaction created a table, filled it and added a check as `NOT VALID`. Its commit gave 23514. The script's other cases, under a foreign key, had been refused before.

**Cause.** The shard tested all of a new table's rows against all its checks.

**Fix.** The gateway tests a row against the `NOT VALID` checks that its table has when it is written. From version 6 the shard leaves those out.

**Test.** `ForeignKeysTest.aCheckThatIsNotValidSparesOnlyTheEarlierRowsOfANewTable`.
