# New tables under many old branches ended the branch nodes

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** 200 branches of one table were admitted on 768MB. Production then made 300 tables and one large commit. The branch node ran out of heap, also at each start.

**Cause.** A hold keeps every table of the mirror, so that the branch can still be rebased. `BranchRoom` counted only those of the branch's base, and production's DDL and merges never asked it.

**Fix.** A branch is weighed with a hold of the whole mirror. A change of production that adds to that is refused with `54000` once the branches would take a quarter more than their room. Without that slack, branches that fill their room would stop the next `ADD COLUMN`.

**Not done.** Holds that share a freeze could share one stored copy of the mirror's tables. That would not help with pauses, which each have their own. A folder that the bug has left dying needs more `memory` for one start, to drop branches.

**Tests.** `BranchTest.branchesGetOnlyTheHeapThatTheirNodesHave`, and the script. It required all 600 tables, and now goes on with as many as are accepted, which was 80.
