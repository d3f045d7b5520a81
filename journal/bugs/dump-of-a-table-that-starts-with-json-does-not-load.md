# The dump of a table that starts with json did not load

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Its `CREATE TABLE` failed with an error about operator classes.

**Cause.** Until its key came, the table was sharded by its first column, and `json` cannot be a key.

**Fix.** It takes the first column that can.

**Test.** `DumpTest.aDumpOfUnusualTablesLoadsHereAndMeansTheSame`.
