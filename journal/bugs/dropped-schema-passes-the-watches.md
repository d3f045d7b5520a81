# `DROP SCHEMA ... CASCADE` destroyed values that a merge had yet to test

Found in the project's own records: the guards of a merge each kept a list of their own, and this is what playing their gaps showed.

**How it showed.** A branch added a check, or a migration ran an `UPDATE` that can fail, and then dropped the table's schema. `DROP TABLE` is refused there, since PostgreSQL would have stopped at a row that the merge then destroys. This passed.

**Cause.** `LossWatch` and `MigrationWatch` each listed the statements that they watch, and passed all others.

**Fix.** Both ask `Reach`, whose switch names every statement, so a new one does not compile until it is judged. `LossWatch` thereby also remembers a domain's check that was added and dropped again.

**Test.** `LossWatchTest.aSchemaTakesItsTablesNoMoreEasily`.
