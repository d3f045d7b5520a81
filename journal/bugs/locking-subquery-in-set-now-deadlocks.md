# An update locked its own row before its subquery's

**Found by:** Independent model-run testing of bfd700f3. No release had it.

**How it showed.** `UPDATE lines SET price = (SELECT ... FOR SHARE)` got 40P01 beside a transaction that also locked the product before the line.

**Cause.** A fix had counted a row lock as an effect, which must not come for a row that is never reached. Such a write then locks its rows first, and computes their values afterwards.

**Fix.** A write whose values only lock, in subqueries that run once, goes to its shards with those values, as in 0.4.0. So such a subquery locked even if the write found no row, [until 0.6.0](subquery-locks-and-returning-draws-early.md).

Any other subquery of `SET` that locks is computed before its row is locked, and again if what it read of that row has changed (`EarlyLocks`). Starting the statement again in that case would have been simpler, but would have given a hot row `40001`.

**What that broke.** Independent model-run testing of 768ecd60 found that [a failed try at a lock was kept](set-keeps-a-lock-attempt-from-before-its-wait.md).

**Test.** `RowLocksTest.anUpdateLocksItsSubquerysRowBeforeItsOwn` and `aSubqueryForEachRowLocksFirstAndSeesTheRowsNewestValues`.
