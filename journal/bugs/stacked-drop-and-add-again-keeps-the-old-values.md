# A stacked drop and re-creation kept the old values

Found by independent model-run testing of b42ca4f9. A stacked migration dropped a shared column and table, and made them again. What production had written to them between the merges stayed.

**Cause.** The first objects left no trace on the branch, and the second were matched with production's by name.

**Fix.** [The note of what a branch took back](undo-of-a-migration-that-siblings-share-is-not-run.md) names up to 200 tables and columns. The branch is refused if production has gained one of those names, unless the shared merge's branch took it back too.

**Tests.** `MigrationToolsTest.norDoesAColumnThatIsAddedAgain`, and the script of this name.
