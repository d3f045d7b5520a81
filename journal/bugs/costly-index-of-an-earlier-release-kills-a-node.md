# An index of an earlier release has no bound on its work

From the project's own records: it is what [the bound on stored expressions](stored-expressions-have-no-bound.md) left. **It is open.**

**How it shows.** 0.2.0 made an index that computes 800 values at once. After the upgrade, one `INSERT` that makes each 1 MB long ends a node of 512MB.

**Cause.** An old entry of an index is found by computing it again from the old row, and old log entries must replay the same, so such an expression may never fail in a new way.

**What was considered.** No fix was built. The leader could compute a new row's entries under the bound before it logs them. That would refuse writes that work today on larger nodes, and would not cover builds, mirrors or the deletion of old rows.

**Test.** The script is expected to fail. Its folder is the case `costly_index` of `scripts/released-folders`.
