# An index of an earlier release has no bound on its work

From the project's own records: it is what [the bound on stored expressions](stored-expressions-have-no-bound.md) left.

**How it shows.** 0.2.0 made an index that computes 800 values at once. After the upgrade, one `INSERT` that makes each 1 MB long ends a node of 512MB.

**Cause.** An old entry of an index is found by computing it again from the old row, and old log entries must replay the same, so such an expression may never fail in a new way.

**Fix.** What replicas compute is unchanged. The bound is tried first, wherever failing changes no stored result:

| Where | Past the bound |
| --- | --- |
| The leader, for a new row, before it is logged | `54000` |
| The feed, for a branch's own trees | The branch is [shed](../each-branch-pays.md) |
| A build | It fails as a whole, and says what to do |

This refuses some writes that worked on a large node. Deleting or changing a stored row still computes its old entry without a bound, which that row has survived once.

**Test.** The script. Its folder is the case `costly_index` of `scripts/released-folders`.
