# A stacked branch brought back what a later migration had dropped

Found by independent model-run testing of 768ecd60. A lower branch merged a column, and a hotfix dropped it. The upper branch then added it again, and production listed all three migrations. 0.4.0 does so too.

**Cause.** As in [its mirror image](stacked-migration-that-drops-is-recorded-but-not-run.md), but the two edits cancel out on production's side.

**Fix.** A branch that lists a merge's migrations, and is older than it, is refused if its diff has one of that merge's statements.

**What stayed.** Alembic, and a renamed table, until [a later fix](stacked-undo-beside-a-rename-is-not-run.md).

**Tests.** `MigrationToolsTest.aStackedBranchDoesNotBringBackWhatProductionHasDropped`, and the script of this name.
