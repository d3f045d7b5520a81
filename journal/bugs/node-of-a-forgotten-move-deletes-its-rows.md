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
| Ask whether the leader has the last entry that the replica saved as committed | The first fix. But that entry is saved only every 10 s, and a new member's may be blank. Copies of a running shard held it, and the last 10 s were still deleted |
| Save that entry at each commit | A second sync for every write |
| Ask about the end of the log, and excuse an end from an earlier term since the group last started | Chosen. Between two starts there are only ordinary elections, which lose no commit, so what the leader lacks of such a term never committed |

**Fix.** Unless the leader covers the end of the log, the folder goes into `set-aside`. So it does if the store is ahead of the log, or either is damaged.

**What is left.** The copies answer as of their moment until the added node calls. Nothing in them could know better, so that is a whole cluster put back like any other.
A drained node that comes back with a disk from before its move, as the only voter, commits an empty entry and so keeps files that nobody needs.

**Test.** `regressions/replicas/node-of-a-forgotten-move-deletes-its-rows.py`, which also gets the rows back by the manual's steps. `node-of-a-forgotten-move-deletes-its-last-commits.py` beside it, and two tests of `RaftGroupTest`, are for the last 10 s.
