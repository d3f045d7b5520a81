# The node of a forgotten move deleted the only copy of later rows

Left open by [the refusal of forgotten moves](cluster-put-back-before-a-move-ignores-the-moved-shard.md).

**How it showed.** The only replica moved to an added node and took a write. The rest of the cluster was put back to before that, and made other moves.
When the added node started, it took their higher epoch for its own future, heard from the shard's leader that it was no member, and deleted its replica.

**Cause.** "You are no member" was taken to mean "we have all that you have". That follows only within one history.

**Options.**

| option | verdict |
| --- | --- |
| The layout lists the nodes that were drained | It misses a node that both histories know, and that got a shard in only one |
| Each layout names its ancestors | A stored format that grows for ever, and it still says nothing of rows |
| Compare the end of the replica's log | A leader that was killed and then drained has an end that never committed, so sound clusters would keep dead files |
| Ask whether the leader has the last entry that the replica saved as committed | Chosen. Gateways already put that question, and it is about the data itself |

**Fix.** If the leader lacks that entry, the folder goes into `set-aside`.

**What is left.** The entry is saved at each change of leader, and otherwise every 10 s. So a node can still delete the last 10 s before it stopped, if the copies hold all that came before: they were taken while the shard ran, and it then had no write and no change of leader until after the move.
A drained node that comes back with a disk from before its move, as the only voter, commits an empty entry and so keeps files that nobody needs.

**Test.** `regressions/replicas/node-of-a-forgotten-move-deletes-its-rows.py`, which also gets the rows back by the manual's steps.
