# A new table's serial repeated after a savepoint

**Found by:** Independent model-run testing of 85347c78.

**How it showed.** A transaction created a table, inserted under a savepoint, rolled back to it and committed. The next insert got the same id.

**Cause.** The commit moved on only the counters of tables that still had rows.

**Fix.** It moves those of all new tables that gave a value.

**Test.** `DefinitionsTest.aNewTablesValueIsNotGivenAgainAfterASavepoint`, and the script.
