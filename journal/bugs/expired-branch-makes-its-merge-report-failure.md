# A branch that expired during its merge made the merge report failure

Found by independent model-run testing of 03e44ccd. A branch with `--expires` had a postponed merge at that time. `merge swap` rewrote production, and exited 1 with "branch b does not exist". `record-migrations` said the same, so the migration could never be recorded.

**Cause.** Expiry spared a branch only while its merge was under way, and dropped it right after the swap. Whoever follows a merge finds it through its branch.

**Fix.** A branch does not expire until an hour after the end of a merge that was applied. That holds for a merge that was cancelled or refused too, whose followers must also learn of it.

**Test.** `MergeTest.aMergedBranchDoesNotExpireForAnHour`.
