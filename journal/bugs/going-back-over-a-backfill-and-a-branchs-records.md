# After going back to 0.4.0, a request passed over a fill

Found by a model-run trial of going back over the records that this release writes before `upgrade finish`. 0.4.0 ignored `branch-digests`, and carried a backfill on beside its new row for the whole. But it opened a merge of a branch whose new column had been filled by key.

**Cause.** 0.4.0 notes such a fill as it applies the commit. This release no longer does, since it counts every row.

**Fix.** Until version 6, the leader logs the new columns of each written table as filled, 0.1 s after a commit and when it takes over. It uses a command that 0.4.0 knows.

**Cost.** Back on 0.4.0, any row that this release wrote in an altered table needs `--without-rows`.

**Tests.** `StoredBranchesTest.aShardThatMayGoBackToTheLastReleaseStoresThatToo`, and the script of this name.
