# A reset between a merge and its recording lost the history

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** `record-migrations` said "Already up to date", and the migration ran again.

**Cause.** A reset noted the loss only while the branch had unmerged edits, since nothing said whether a merge had been recorded.

**Fix.** The catalog [now knows](old-branch-records-a-rolled-back-migration-again.md). A reset notes the loss on a merge that is not recorded, whose status then warns, and `record-migrations` exits 3.

**Test.** `MigrationToolsTest.aResetAfterTheMergeIsNoticedUnlessTheHistoryWasRecorded`.
