# An own rank in Flyway's history hides another branch's migration

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Two branches side by side each gave their migration the next rank. Once the first was recorded, the second lacked its row, and Flyway failed its validation there.

**Cause.** Flyway chooses its keys itself, and an own row hides production's of the same key. Production's history is right, since ranks are numbered afresh.

**Fix, in part.** When the second branch is recorded, its row is made equal to the one that it hides. The branch then shows production's history.

**Test.** `MigrationToolsTest.aRecordedBranchNoLongerHidesTheMigrationThatGotItsRank`.

**Open.** A branch that is rebased before its own merge still lacks the row, which the script shows. Moving the own row to a free rank would only meet the next recording.

Two more designs were weighed, and neither was built. Storing a branch's ranks at the far end of their type would change a value that the client wrote, and show an unrebased branch migrations that it lacks.
Moving the row at each rebase would be right, but has to happen on the branch's shards: the catalog writes no rows, and the command line is not the only way to rebase.
