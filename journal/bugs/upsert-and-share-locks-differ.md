# Four differences from PostgreSQL in locks and isolation

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** `ON CONFLICT DO UPDATE ... WHERE false` left the row unlocked. `FOR SHARE` was exclusive. An error under a savepoint kept the later locks. And after a `COPY`, `SET TRANSACTION ISOLATION LEVEL REPEATABLE READ` was accepted, and hid the transaction's own rows.

**Cause.** The shard freed the locks of any row that it did not count, and the gateway forgot a shard whose count was 0. The parser read all four locking clauses as one. An error under a savepoint undid only the statement. `COPY` never said that a statement had started.

**Fix.** An upsert keeps its lock, and counts as an effect. An error rolls back to the last savepoint at once. `COPY` fixes the level, and so does DDL, which had the same flaw.
`FOR SHARE` and `FOR KEY SHARE`, which no page offered, fail with `0A000`: shared locks would need new forms of staged, saved and prepared locks. A program that used them gets its old behaviour from `FOR UPDATE`.

**Test.** Two schedules and `theIsolationLevelIsFixedByACopyAndByDdl` in `TransactionsMatchPostgresTest`, and `ParserTest`.
