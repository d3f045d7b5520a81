# A subquery locked, and RETURNING drew, earlier than in PostgreSQL

**Found by:** The project's own records.

**How it showed.** A locking subquery in a table's condition, in `SET` or in `RETURNING` locked though no row reached it. After a `SET` that draws, `nextval` in `RETURNING` drew though the write then failed.

**Cause.** The gateway computed a condition's values before it asked the shards. It computed every row's `SET` before it wrote one.

**Tried first.** Testing every such condition on the gateway took no early lock. But `UPDATE ... WHERE id = (SELECT ... FOR UPDATE SKIP LOCKED)`, by which jobs are claimed, then read the whole table.
Drawing after all writes left nothing behind a failure. But `RETURNING nextval('s') - n` then gave 3 for each of three rows, where PostgreSQL gives 1. So 0.5.0 kept the bug.

**Fix of the locks.** PostgreSQL itself runs a subquery first if it is an index scan's key, or if its condition reads no column. `ShardConditions` leaves just those conditions with the shards, so claims keep their plan.
The gateway tests any other, and computes any `SET` or `RETURNING` with an effect. `EarlyLocks` still takes a subquery's locks before the row's own.
A probe for a first row would have left the filter with the shards. It was not built, since a join's scans and correlated ones would have needed the gateway anyway.

**Fix of the draws.** `DrawsInTurn` finds and locks all rows, and then computes, writes and returns one at a time. Subqueries of `SET` run with the first query, so that they see none of the statement's writes.
Taking draws back after a failure was rejected: `setval` cannot be, and a batch does not say which of its rows failed.

**Cost.** Seconds for three runs after one to warm up, on two shards of three replicas, before and after one cluster's upgrade. The machine was overloaded, so only the ratios mean much.

| `UPDATE` | 0.5.0 | now |
| --- | --- | --- |
| a locking subquery beside a column without an index, over 100,000 rows | 0.14 to 0.39 | 0.25 to 0.43 |
| a locking subquery in `SET`, for 5,000 rows | 0.20 to 0.24 | 1.02 to 1.21 |
| `nextval` in `SET` and in `RETURNING`, for 2,000 rows | 0.53 to 0.64 | 2.32 to 4.04 |

**What is left.** If a subquery reads the updated table and also holds the draw, or shares a `CASE` with it, it cannot run apart from the draw. Row by row it would see the earlier writes, since a shard keeps no snapshot of a transaction's own rows for a statement.
Such an update draws as before. Its rows are right, and a failure leaves a larger gap.
A subquery under `IN` or `ANY` is a join, which may start with the subquery. So it locks though the other table is empty, where PostgreSQL's plan for that case did not.

**Test.** `RowLocksTest.aSubqueryLocksOnlyIfARowNeedsItsValue`, the end of `sequences.sql` in `StatementsMatchPostgresTest`, and the script.
