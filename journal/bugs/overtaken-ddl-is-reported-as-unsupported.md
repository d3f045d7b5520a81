# DDL that another change overtook made the next statement "not supported"

**Found by:** `HistorySimulationTest`, one seed of 16, after a change that only moved its timing.

**How it showed.** A transaction ran `ALTER TABLE t DROP c`, another session or an automatic rebase dropped `c`, and the transaction's `DELETE` from another table failed with `0A000`.

**Cause.** The gateway runs waiting DDL again on each newer schema. Its `42703` was taken for that of the `DELETE`, and so for a use of what the DDL would make.

**Fix.** The DDL's own error is reported.

**Test.** `SeedRowsTest.ddlThatAnotherChangeOvertakesGivesItsOwnError`.
