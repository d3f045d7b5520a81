# `RETURNING` showed the last row's `currval`

**Found by:** A lead from independent model-run testing of 00c1ba66.

**How it showed.** `UPDATE ... SET x = nextval(s) RETURNING currval(s)` gave the last value for every row. `SET` also had its effects in the written order, where PostgreSQL follows the columns.

**Cause.** Such an update computes all new values before it writes a row.

**Fix.** The calls with effects in `RETURNING` are made right after their row's new values, and `SET` is computed in the order of the columns.

**Test.** `evaluation.sql`.

**Not done.** If one of those calls reads the new row, or stands in a `CASE` that does, all still come after the last row. `sql.md` says so.
