# Two fixes refused statements that had been right

**Found by** independent model-run testing of 78782274.

**How it showed.** `id IN ((SELECT max(id) FROM t))` and `(ts, id) < (clock_timestamp(), 3)` gave PostgreSQL's answer on 0.2.0, and `0A000` after the fixes for [in-subquery-gives-wrong-rows](in-subquery-gives-wrong-rows.md) and [random-is-drawn-once-for-many](random-is-drawn-once-for-many.md).

**Cause.** Both refusals were wider than their bugs. A subquery is misread as a list of one value only if it can give no row or several. And reading a clock twice in a comparison gives the answer of some instant between the two readings.

**Fix.** A plain aggregate, which always gives one row, stays a list of one value. Comparisons refuse only random values.

**Test.** `subqueries.sql` in `StatementsMatchPostgresTest`.
