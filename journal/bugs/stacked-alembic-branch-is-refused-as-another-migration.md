# A stacked Alembic branch was refused as if it had run another migration

Found by independent model-run testing of 85347c78. Two branches shared a revision with an `UPDATE`, and the upper one had gone on. Its request was refused, which 0.4.0 did not.

**Cause.** A version that the branch lists and one that it has replaced were hashed differently, so the second never counted as run.

**Fix.** A version that the branch itself inserted keeps its hash. A first try did so for every replaced version, which would also have counted one that the feed had brought.

**What stays.** Revisions that run in one transaction leave no trace. The manual now names `transaction_per_migration`.

**Tests.** `MigrationToolsTest.anUpdateThatAStackedAlembicBranchSharesRunsOnce`, and the script of this name.
