# A cursor over a table that its transaction has written fails at a merge

**Found by** reading the fix for [other tables](cursor-with-a-subquery-fails-at-a-merge-after-a-write.md).

**How it shows.** A cursor that begins a read of such a table after a merge has changed it gets `40001`.

**Cause.** The swap has translated the transaction's writes, and the cursor's plan is of the old schema.

**Open.** Reading past the transaction would miss its writes. The shard would have to keep them in the old schema too. That is not tried.
