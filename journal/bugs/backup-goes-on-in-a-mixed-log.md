# A backup could go on in a run that held another history's log

Two ways, found by a model-run reading of [turns](exact-clones-times-restore-its-rows.md), and then seen in tests. In both the backup reported no gap. By reading, a restore would then refuse later times until the next base.

**Before `upgrade finish`.** Turns wait for version 7, but the search for log files that no index names was deleted at once. So a cluster that ran this release at version 6 had neither, and was worse off than under 0.5.0. That was in no release.
The search is back, for a last index that has no turn. It can go with version 6.

**A takeover that failed halfway.** On finding another writer's index, the backup adopted it, and then asked the store, the catalog and the shards about the turns. If one of those failed, the gap was never made. The next round found nothing foreign, and took a turn in the old run with no check.
Now nothing is adopted until every question has its answer, so the next round finds the index again.

**Tests.** `ArchiverTest.suchFilesAreFoundBeforeTheUpgradeIsFinishedToo` and `aCloneIsStillAGapIfTheFirstLookAtItsTurnsFails`, which both failed before.
