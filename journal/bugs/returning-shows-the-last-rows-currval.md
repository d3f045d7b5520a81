# `RETURNING` showed the last row's `currval`

**Found by:** A lead from independent model-run testing of 00c1ba66.

**How it showed.** `UPDATE ... SET x = nextval(s) RETURNING currval(s)` gave the last value for every row. `SET` also had its effects in the written order, where PostgreSQL follows the columns.

**Cause.** Such an update computes all new values before it writes a row.

**Fix.** The calls with effects in `RETURNING` are made right after their row's new values, and `SET` is computed in the order of the columns.

**Test.** `evaluation.sql`.

**Later.** Only calls on sequences are made early, so a locking subquery beside them no longer holds them back. A `currval` in a branch or a subquery is read early too, and fails only if it is reached. [The subquery](currval-in-a-correlated-subquery-of-returning.md) was found later.

**What is left.** A `nextval` or `setval` that depends on the new row cannot be made early, and then none is. PostgreSQL promises no order there, and `sql.md` states ours.
