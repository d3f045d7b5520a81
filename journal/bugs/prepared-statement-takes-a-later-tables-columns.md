# A prepared statement took a later table's columns for a rolled-back one's

**Found by:** A lead from independent model-run testing of 70dcf0bd.

**How it showed.** `SELECT *` was prepared on a new table, which was rolled back. Another table of that name then showed its columns under the old names.

**Cause.** The columns of a table that is not yet committed went by position alone.

**Fix.** They go by name too.

**Test.** `PreparedAcrossMergesTest.aRolledBackTablesColumnsAreNotTakenForALaterOnes`.
