# A locking cursor's subquery saw its transaction's later writes

**Found by:** Independent model-run testing of the fix to [locking subqueries](cursor-over-a-locking-subquery-returns-changed-rows.md).

**How it showed.** The row that a cursor took in the place of a skipped one had a price that the transaction had set after the cursor began.

**Cause.** That row is computed when it is fetched, and its subquery read with the transaction's present writes.

**Fix.** If the transaction first wrote the table after the cursor began, such a read goes past the transaction, at the cursor's instant. A shard cannot show only a transaction's earlier writes, so if it wrote the table both before and since, the fetch fails with `40001`.

**Test.** "The subquery of a row that takes another's place sees no later write" in `conversations.txt`. No test reaches the `40001`.

**Since 0.4.0** such a cursor [runs once](../locking-cursors.md), and a fetch after the write is refused. `refused-cursors.txt` took the place of the script.
