# A version was recorded over one that production had rolled back

Known from reading, and then shown by its script.

**How it showed.** With golang-migrate, a branch ran version 3 on top of 2. Another rolled 2 back, and was recorded. Recording the first set production to 3, so the tool would never run 2 again.

**Cause.** The table keeps one version, and the higher one wins. The branch's rows are those of one that ran side by side with another.

**Fix.** The mark of a recorded rollback has its version. A recording is refused if another branch has rolled back, since this one was made, a version between production's and the new one.

**Test.** `MigrationToolsTest.aVersionIsNotRecordedOverOneThatProductionHasRolledBack`.

**Left.** A rollback that is run on production itself leaves no mark. Nor does one from a branch that was never merged, and one that follows an earlier recording of the same merge counts as made at that time.
