# A misfit in the history was deleted from production's

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** A later branch widened the history's column for a long name. Recording an earlier branch again deleted that row.

**Cause.** The row was a misfit on the earlier branch, and so looked deleted.

**Fix.** The query of the history warns of misfits, and that warning now ends the command with exit 3.

**Test.** `MigrationToolsTest.aRowOfTheHistoryThatIsAMisfitIsNotTakenForDeleted`.
