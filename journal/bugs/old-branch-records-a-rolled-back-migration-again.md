# An old branch recorded a migration again after its rollback

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Where the history's key is the migration's name, repeating `record-migrations` on a branch put back a row that another branch had rolled back.

**Cause.** The branch keeps its own row, and nothing said that it had been recorded before.

**Fix.** The catalog keeps, with the branch's merge, a hash of the last 256 rows that were recorded from it and of what they held. A recording that would do any of that again is refused, and lists its statements.

**Test.** `MigrationToolsTest.whatProductionHasUndoneIsNotRecordedAgainWhereTheKeyIsTheName`.

**Along the way.** Giving up the branch's own rows of one table would be the cleaner cure, but that is a reset, which fails the branch's open transactions. Skipping the repeated statements in silence would lose a migration that was really run again.

**Left.** The note follows the commit, so a command that dies between the two leaves none. Nor has a branch that was never merged, or one that an older release recorded.
