# A stacked migration that dropped something was recorded, but never run

Found by independent model-run testing of 85347c78. One branch added a column. A stacked one ran that migration, and another that dropped the column. After both merges production listed both, and kept the column. 0.4.0 does so too.

**Cause.** On the stacked branch the two edits cancel out, so its diff saw only production's.

**Fix.** `SharedMigrations` refuses the request, the merge and a rebase of a branch that ran a merge's migrations and more, if it would get one of that merge's statements for an object that it has not edited. In the other order, it refuses the lower branch if that still has edits. Both say to migrate a new branch, where the drop is an edit.

**Along the way.** Alembic lists only its head, so a branch that went on from a revision has the rows of one that undid it. It counts as stacked only if it shares one of the merge's objects. If it shares none, its recording is refused instead.

**What stayed.** Such Alembic branches, until [a later fix](stacked-undo-beside-a-rename-is-not-run.md).

**Tests.** `MigrationToolsTest.aStackedMigrationThatUndoesASharedOneIsNotTakenAsRun`, and the script of this name.
