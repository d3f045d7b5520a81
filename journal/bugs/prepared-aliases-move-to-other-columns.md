# A prepared statement's aliases moved to other columns

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After a merge replaced a column, `SELECT received FROM (SELECT * FROM invoices) i (number, billed, received)` gave the billed amount.

**Cause.** What a list of aliases picks was compared only if the result's columns had changed, and then excused if they kept their order. An outer select list hides both.

**Fix.** The aliases of a described statement are compared at every run.

**Test.** `PreparedAcrossMergesTest.anAliasUnderWhichAnotherColumnHasMovedIsRefused`.
