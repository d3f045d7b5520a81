# A cursor over a union with locks returned rows that its transaction had changed

**Found by:** Reading the fix for [locking subqueries](cursor-over-a-locking-subquery-returns-changed-rows.md).

**How it showed.** The cursor gave a row as it was when the cursor began, where PostgreSQL skips it because the transaction has changed it since.

**Cause.** All results were computed at the start, and only one that was made from exactly one locked row could be withdrawn. That left out `UNION ALL`, set-returning functions, `row_number()`,
subqueries in expressions, a `WITH` query with two readers, and tables that the transaction creates.

**Fix.** `Rehearsal` runs such a cursor's plan twice. The first pass takes all locks, and records what shards and system functions answer. The second runs over those records, as far as the client has fetched.
`LockedRows` now sits directly on each locking read, below its `LIMIT`, and no query around it needs to know. `LockChain` and `LockTrail` are gone.
What decides a row's fate is when it is read, so `row_number()` and a spilled `WITH` query no longer read ahead, and `DISTINCT` and `IN` do, as in PostgreSQL.

**Cost.** The gateway computes its part of such a cursor twice, and keeps what it read from shards, in place of the results. A cursor that locks a row at a time also checks a row at a time after a write.

**Test.** The script, and the conversations from "A locking cursor skips changed rows" in `conversations.txt`, which are compared with PostgreSQL.

**Along the way.** One lazy pass alone would lock late, and so bring back the [failure at a harmless merge](locking-cursor-fails-at-a-harmless-merge.md). A second pass without records of functions would take each advisory lock twice.

**Left.** A shard is sent the values of its scan's subqueries when the scan begins. PostgreSQL computes one under a `CASE` only when a row needs it, so it may skip a row there that Anabranch had already read.

**Since 0.4.0** such a cursor [runs once](../locking-cursors.md), and a fetch after the write is refused. `refused-cursors.txt` took the place of the script.
