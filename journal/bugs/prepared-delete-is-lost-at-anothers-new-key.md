# A prepared delete was lost at another branch's new key

**Found by:** Reading the fix to [an open delete](open-delete-is-lost-at-anothers-new-key.md), which came of independent model-run testing of 3419548c.

**How it showed.** A branch had a key of its own, and a delete on two shards was prepared. Production had changed the rows' values of that key and of another column, which a merge then made its key.
The commit was acknowledged, and one shard's rows stayed.

**Cause.** A prepared write names its row by production's former key, and can no longer fail. The holds moved to the new key before it was applied.

**Fix.** The branch stands still, as when its holds move in slices, while the log has a prepared or draining commit in such a table. New votes give way once, for 100 ms, so that the hold can end.
A commit that is not yet logged waits for any proposed command that may move the holds, and then fails with `40001` if it did.

**Tests.** The script of this name, and `OwnWriteHoldsTest.holdsMoveOnlyOnceAPreparedCommitHasConcluded`. No test reaches the wait for a proposed command, or a draining commit.

**Along the way.** Making the feed wait would not do: a new key makes the branch rebuild, so its holds move later, when it has caught up or is resumed.
A first script froze a shard before its prepare, and showed the bug in only one run of three.

**Left.** Known from reading: the branch's own DDL or rebase ends such a hold at its swap, without waiting for a commit that is prepared.
