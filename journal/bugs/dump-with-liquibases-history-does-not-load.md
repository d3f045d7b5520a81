# A dump with Liquibase's history did not load

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** The load stopped at the primary key of `databasechangelog`.

**Cause.** That table gets a key when it is created, and the dump added the same key again.

**Fix.** Repeating exactly that key does nothing.

A dump in which the table has another key still fails.

**Test.** `DumpTest.aDumpOfUnusualTablesLoadsHereAndMeansTheSame`.
