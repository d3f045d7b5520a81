# The history kept a branch's batch number

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** Two branches side by side were both recorded as Knex's batch 1, and one rollback undid both releases.

**Cause.** Ids and ranks were numbered afresh, and `batch` was copied.

**Fix.** Each run of the branch gets the next number above all that production lists.

**Test.** `MigrationToolsTest.runsOfBranchesSideBySideGetBatchesOfTheirOwn`.

**Left.** Liquibase's `orderexecuted` is still copied. Its rows stay the branch's own, so a renumbered one would differ at each later recording.
