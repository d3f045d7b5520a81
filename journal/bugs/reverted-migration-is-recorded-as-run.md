# A reverted migration was recorded as run

Found by independent model-run testing of 03e44ccd.

**How it showed.** After a revert and a rebase the branch still had its own history row, so the tool skipped the migration. The next recording put it into
production's history, though the column was gone.

**Cause.** Only the branch's latest merge was looked at, and a branch kept its own rows after they were recorded.

**Fix.** Own rows with serial ids are now given up once they are recorded, so a later deletion in production reaches the branch. That does not cover a merge
that is reverted before it is recorded, and nothing ties a row to a merge. So a recording that has anything to do is refused if any merge of the branch was
reverted, or one from before its merge was reverted since, as that of the lower of two stacked branches. The refusal lists the statements, for a person to choose
from. It also meets branches whose history is right. The manual now says to try again on a new branch.

**Test.** `MigrationToolsTest.aRevertedMigrationIsNotRecordedFromItsBranchOrOneStackedOnIt` and `aMigrationThatWasRolledBackIsNotRecordedAgain`.
