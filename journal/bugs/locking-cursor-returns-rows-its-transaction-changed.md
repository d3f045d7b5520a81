# A locking cursor returned rows that its own transaction had changed

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A transaction fetched one row of a `FOR UPDATE`, updated the third and deleted the fourth. The cursor still gave both, as they had been. PostgreSQL skips them.

**Cause.** All rows are locked and read before the first is sent, and nothing looked at them again.

**Fix.** The query also fetches each row's primary key. Once the transaction has written that table, `LockedRows` asks the shards which of the next keys it has not written since the locking step. It looks one row ahead after a write, and four times as far each time that none has come between.

**Test.** "A locking cursor skips the rows that its transaction has changed since" in `conversations.txt`, with savepoints and changed keys.

**Along the way.** Comparing each row with its present value would need all its columns, and would fail across a merge.

**Later.** [Subqueries and `LIMIT`](cursor-over-a-locking-subquery-returns-changed-rows.md) needed more.
