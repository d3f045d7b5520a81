# `CASE` drew its value again for each branch

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `CASE nextval('s') % 3 WHEN 0 ... WHEN 1 ... END` stored NULL or the wrong branch. So did a `CASE` on a subquery that picks at random.

**Cause.** The parser repeats the value in each comparison. It refused `random()` there, as `sql.md` says, but knew neither `nextval` nor subqueries.

**Fix.** One test, `Term.draws`, knows all three functions and looks into subqueries. The same refusal, `0A000`, now covers them, for `CASE` with several branches, for ordering rows and for `ANY`. Evaluating the value once needs a new kind of stored expression, and was not tried.

**Test.** `SqlMatchesPostgresTest.whatIsNotSupportedIsRefusedAsSuch`.

**Not done.** The test is on the text, so it does not see a draw inside a view that the subquery reads. `pg_try_advisory_lock` as the value is still called for each branch that is tried.
