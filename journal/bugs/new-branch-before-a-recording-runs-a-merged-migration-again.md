# A new branch before a recording ran a merged migration again

Found by independent model-run testing of f45e0d7d, and b42ca4f9 did the same. A branch created between a merge and its recording has the edits and not the history, so Django ran the merged migrations again. They dropped and added a column, and the second merge erased production's values.

**Cause.** A branch's history was compared only with merges since its base.

**Fix.** Such a branch is refused if it lists one of that merge's migrations itself, and its diff drops a column and adds it again.

**Cost.** By reading, it is also refused if another of its migrations does that on purpose. A branch created after the recording merges that.

**What stays.** By reading, a branch that is rebased between a merge and its recording can still do it. Nothing stored tells it from a stacked branch that ran the shared migration before the rebase. Nor does this refuse any other repeated edit.

**Tests.** `MigrationToolsTest.aMergeIsRecordedBeforeItsMigrationsCouldRunAgain`, and the script of this name.

**In 0.6.0.** The gap and its guard are gone: [the history commits with the swap](../history-with-the-swap.md).
