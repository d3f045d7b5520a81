# A cursor over a locking subquery returned rows that its transaction had changed

**Found by:** The project's own records of [an earlier fix](locking-cursor-returns-rows-its-transaction-changed.md).

**How it showed.** A cursor over `SELECT id FROM (... FOR UPDATE) s` still gave rows that its transaction had since updated or deleted. Under a `LIMIT`, any locking cursor gave fewer rows than PostgreSQL, which takes another for each that it skips.

**Cause.** A result carried its row's key only if the outermost query locked. And the limit was used up when the cursor began, since all rows are locked then.

**Fix.** `LockChain` finds the queries around a `FOR UPDATE` that only filter, compute and limit. `LockTrail` follows each row through them, and keeps the scan and what each limit has counted.
A row that is skipped gives its places back, also one that an outer `WHERE` dropped. When the locked rows are used up, the plan is opened again and goes on from there.

**Cost.** A cursor with `LIMIT ... FOR UPDATE` locks a row at a time also on one shard, and keeps its scan open. A row in the place of a skipped one is locked late, when the statement can no longer start again, so a merge into that table, or a change of its shard's leader, gives `40001`.

**Test.** Three conversations in `conversations.txt`, from "A cursor over a locking subquery", compared with PostgreSQL.

**Along the way.** Computing the outer queries only as rows are fetched is PostgreSQL's way, and covers every form. But a read that begins late would see the transaction's later writes, and rows under an outer limit would be locked late even if nothing is skipped.

**Later.** The fix for [other forms of query](cursor-over-a-union-with-locks-returns-changed-rows.md) replaced both classes.

**Since 0.4.0** such a cursor [runs once](../locking-cursors.md), and a fetch after the write is refused. `refused-cursors.txt` took the place of the script.
