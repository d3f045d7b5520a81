# A stacked branch recorded a migration that had been reverted

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** Two branches shared a migration. One was merged, the other rebased or merged with nothing to merge, and the first reverted. Recording the second listed the migration, whose column was gone.

**Cause.** The command line guessed from the times of merges which branches a revert concerned, and saw neither rebases nor empty merges.

**Fix.** At a revert the catalog notes each older branch whose base includes that merge. The rule moved there from the command line.

**Test.** `MigrationToolsTest.aRevertIsNoticedByTheBranchesThatHadTakenItsSchemaAndByNoOthers`.

**Along the way.** Refusing every branch that is older than a reverted merge would have needed no state, and would meet all of a team's branches at each revert.
