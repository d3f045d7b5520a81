# `CASE` drew its value again for each branch

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `CASE nextval('s') % 3 WHEN 0 ... WHEN 1 ... END` stored NULL or the wrong branch. So did a `CASE` on a subquery that picks at random.

**Cause.** The parser repeats the value in each comparison. It refused `random()` there, as `sql.md` says, but knew neither `nextval` nor subqueries.

**Fix.** The value is [computed once](drawn-subquery-is-newly-refused.md), also if it takes a lock. A first fix refused it with `0A000`, by a test on the text that saw neither locks nor views.

**Test.** `evaluation.sql` and `RandomCounts`.
