# A cursor over a union with locks returns rows that its transaction has changed

**Found by:** Reading the fix for [locking subqueries](cursor-over-a-locking-subquery-returns-changed-rows.md).

**How it shows.** The cursor gives a row as it was when the cursor began, where PostgreSQL skips it because the transaction has changed it since.

**Cause.** Only a result that is made from exactly one locked row is followed. That leaves out `UNION ALL`, set-returning functions, `row_number()` and subqueries in expressions.

**Open.** The designs that were weighed are in that fix's file. The script is expected to fail.
