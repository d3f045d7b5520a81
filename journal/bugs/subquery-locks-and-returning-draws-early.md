# A subquery locks, and RETURNING draws, earlier than in PostgreSQL

**Found by:** The project's own records. It is open.

**How it shows.** A locking subquery in a table's condition locks though no row reaches it. After a `SET` that draws, `nextval` in `RETURNING` draws though the write then fails.

**Cause.** The gateway computes a condition's values before it asks the shards. It computes every row's `SET` before it writes one.

**Tried.** Testing such a condition on the gateway took no early lock. But `UPDATE ... WHERE id = (SELECT ... FOR UPDATE SKIP LOCKED)`, by which jobs are claimed, then read the whole table.
Drawing after the write left nothing behind a failure. But `RETURNING nextval('s') - n` then gave 3 for each of three rows, where PostgreSQL gives 1. Both are worse than the bug, and were left out.

**Test.** The script shows both.
