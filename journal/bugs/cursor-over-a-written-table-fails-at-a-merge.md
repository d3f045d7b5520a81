# A cursor over a table that its transaction has written fails at a merge

**Found by** reading the fix for [other tables](cursor-with-a-subquery-fails-at-a-merge-after-a-write.md).

**How it shows.** A cursor that begins a read of such a table after a merge has changed it gets `40001`.

**Cause.** The swap has translated the transaction's writes, and the cursor's plan is of the old schema.

**Fix.** Reading past the transaction would miss its writes, and the shard keeps them in one schema only. So the gateway computes all rows of such a cursor when it starts.
[The script](../../regressions/sql/cursor-over-a-written-table-fails-at-a-merge.py) holds the fix.
