# A migration that ran again after `flyway repair` was not recorded

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** `record-migrations` said that all was up to date, and the migration stayed pending.

**Cause.** The repair adds a row of type `DELETE`. The new run's row equalled the first, and passed for a stacked branch's copy.

**Fix.** `Listing` reads the history in order, and forgets a version's rows whenever it is undone or run again. That covers Flyway's `UNDO` rows and goose's `is_applied` too, which no test runs.

**Test.** `MigrationToolsTest.aMigrationThatWasStruckOutIsListedAgainWhenItRunsAgain`.
