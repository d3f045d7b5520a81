# JDBC never recovered from a dropped column

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** A pooled connection inserted with `RETURN_GENERATED_KEYS`, which sends `RETURNING *`. After a merge dropped an unused column, all its later inserts failed with `0A000`, though the application prepared anew each time.

**Cause.** The driver keeps statements in a cache of its own, and drops one only if the error names the PostgreSQL routine `RevalidateCachedQuery`. postgres.js goes by the same field. The gateway sent no routine.

**Fix.** The error carries that routine (`OutdatedStatement`). The sibling was `22003` for a value that no longer fits its described type, for which JDBC never prepares again whatever the routine. That error is promised, so it stays for the first such value, and the statement's next one gives the error that drivers know. That execution computes all its rows before it sends one, since a driver runs it again.

**Test.** `PreparedAcrossMergesTest.jdbcGoesOnThroughEachKindOfEditAndItsRevert` and `jdbcRecoversFromAValueThatNoLongerFits`.

**What failed first.** With the routine alone, JDBC recovered and postgres.js did not, which only a test with that driver showed (`ClientToolsTest.nodePostgresWorks`). It prepares again only if the error comes before BindComplete, where PostgreSQL raises it. A gateway learns of a new schema only when a shard refuses the statement, so it takes back the BindComplete, which is still in its buffer.
