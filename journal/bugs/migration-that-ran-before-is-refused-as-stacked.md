# A migration that had run before was refused as stacked

Found by independent model-run testing of 7409b1c0. [A fix](stacked-migration-that-drops-is-recorded-but-not-run.md) of the same hour caused it. A migration that was rolled back and run again, a changed repeatable script and `alembic downgrade` were refused on every new branch.

**Cause.** The guard compared a branch with every merge, also those in its base.

**Fix.** It looks only at merges that ended after the branch was created, and whose objects production has changed since the branch's base.

**Tests.** The end of `MigrationToolsTest.aStackedMigrationThatUndoesASharedOneIsNotTakenAsRun`, and the script of this name.
