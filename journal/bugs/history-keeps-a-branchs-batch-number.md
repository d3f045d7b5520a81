# The history kept a branch's batch number

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** Two branches side by side were both recorded as Knex's batch 1, and one rollback undid both releases.

**Cause.** Ids and ranks were numbered afresh, and `batch` was copied.

**Fix.** Each run of the branch gets a number above all that production lists, which is its own if that is high enough.

**Along the way.** At first it always got the next number, also where nothing was in the way. A branch's batch 2 became batch 1 of an empty table, and the script of
[another bug](migration-is-recorded-twice-and-rolled-back-twice.md), which rolls back batch 2 by its number, failed even in its control. Knex itself takes the highest number, and was right either way.

**Test.** `MigrationToolsTest.runsOfBranchesSideBySideGetBatchesOfTheirOwn` and `aBatchKeepsItsNumberIfThatIsAboveAllThatAreListed`.

**Left.** Liquibase's `orderexecuted` is still copied. Its rows stay the branch's own, so a renumbered one would differ at each later recording.
