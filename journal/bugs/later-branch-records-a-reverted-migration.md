# A branch made after a merge recorded its reverted migration

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** A migration that widens a column was merged and not yet recorded. A new branch ran it again, to no effect. After the revert, that branch's recording listed it as run.

**Cause.** A revert noted only the branches that were older than the merge. But a tool runs a migration on every branch that is made before its recording.

**Fix.** The catalog keeps when a merge was first recorded, and a revert notes every branch that is older than that, or all that have its schema if it was never recorded.

**Test.** `MigrationToolsTest.aRevertIsNoticedByABranchThatWasMadeBeforeTheMergeWasRecorded`.

**Cost.** Reverting a merge that no tool made also makes such branches' recordings refuse, and list their statements.
