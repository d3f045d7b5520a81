# A few branches of many tables filled the branch node's heap

Found by independent model-run testing of 03e44ccd.

## How it showed

With 1,000 empty tables and 8 shards on a node of 768MB, the third `branch create` never answered, no branch took a write, and the node exited at its restart.

## Cause

Every branch has trees for its own writes to every table on every shard, about 7 KB of heap each in that schema. Only the number of branches was limited.

## Fix

`BranchRoom` in the catalog counts the tables of all branches against 45% of the smallest branch node's heap. It refuses a `branch create`, and DDL or a rebase that adds to a branch, before any shard hears of it. The weights come from the report's histogram.

This bounds the cost and does not lower it: that node holds one such branch. Making a table's trees at its first write would remove it, but a commit cannot add a tree and write to it in one batch, so that needs a command of its own. It was not tried.

These weights proved too low [after a start](restart-with-the-admitted-branches-kills-branch-nodes-for-good.md) and [in use](admitted-branches-with-a-few-own-rows-kill-branch-nodes.md).

## Tests

The catalog's `BranchTest.branchesGetOnlyTheHeapThatTheirNodesHave`
