# An own rank in Flyway's history hid another branch's migration

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Two branches side by side each gave their migration the next rank. Once the first was recorded, the second lacked its row, and Flyway failed its validation there.

**Cause.** Flyway chooses its keys itself, and an own row hides production's of the same key. Production's history is right, since ranks are numbered afresh.

**Fix.** After its rebase, `branch rebase` inserts each hidden migration on the branch, at the next free rank, as an SQL client. No own row changes, and the order is that in which the branch got them.
When the branch is recorded, its rows are made equal to those that they hide. It then shows production's history.

**Tests.** `MigrationToolsTest.flywayGoesOnAfterARebaseOntoAMigrationOfTheSameRank`, with the real tool, and `aRecordedBranchNoLongerHidesTheMigrationThatGotItsRank`.

**Along the way.** Moving the own row would change what the client wrote. Ranks that never meet, whether the branch's lie at the far end of their type or production's leave gaps, would show every unrebased branch migrations that it lacks, and fail Flyway there.

**Left.** [Other ways to rebase](flyway-rank-stays-hidden-after-a-rebase-by-the-api.md). If the other migration is rolled back later, the branch keeps its copy, and its recording is refused.
