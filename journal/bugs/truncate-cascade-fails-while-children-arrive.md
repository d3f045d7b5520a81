# TRUNCATE failed at a child that came meanwhile, and set off actions

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `TRUNCATE accounts CASCADE` gave 23503 if an invoice was committed while it ran. Among tables that reference each other it ran `ON DELETE SET NULL`, and broke a check.

**Cause.** It was one plain `DELETE` for each table, as of one instant.

**Fix.** From version 6 each of those deletes names the child tables that were emptied before it. A child that is found there goes with its parent. A key from any other table is only checked, at the end, and if that fails the statement starts again. Its notices are sent last, so they come once.

Cascading along every key would hold all the rows of a table that references itself in memory.

**Test.** `RowLocksTest.aTruncateTakesAlongAChildThatComesMeanwhile` and `ForeignKeysTest.aTruncateSetsOffNoAction`.
