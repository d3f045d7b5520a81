# Tables that a merge had dropped took no room in the count of branches

A lead from the project's own records, repeated on 3419548c.

**How it showed.** A merge dropped 600 tables, and 200 branches were then admitted on 768MB. After a revert and one large commit, the branch node ran out of heap.

**Cause.** `BranchRoom` weighed a hold by the tables that production shows. The mirror keeps dropped ones until the merge is finished, and a revert shows them again without asking.

**Fix.** A hold is weighed with all that a revert could bring back, so that case now admits 24 branches. The first idea was to have the revert ask. That would refuse a revert which is promised, and come too late for holds made before it.

**Tests.** `BranchTest.tablesThatARevertCanBringBackTakeTheBranchesRoom`, and the script.
