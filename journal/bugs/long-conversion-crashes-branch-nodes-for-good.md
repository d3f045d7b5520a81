# A long conversion and a later widening killed the branch nodes

Found by independent model-run testing of 03e44ccd.

## How it showed

A branch filled a column by a `CASE` of 2,100 arms, and another merged a widening of the column that it read. In either order, the nodes threw inside a log entry at every start.

## Cause

The shards composed the edit with the way back from the merge, which passed the bound on an expression's size. `Repointing` and `InPlaceRepointing` had the same call.

## Fix

All three get an optional result. If the merge comes second, the branch holds as `needs_rebase`. If the DDL comes second, the shard plans it as refused, and it fails with `54001`.
The shard refuses, and not the catalog, because a merge can swap between the catalog's look and the shard's plan. A switch with no plan would have waited for ever.

## Tests

`LaterMergesTest.aBranchWhoseConversionsGrowTooLargeHoldsUntilItsRebase` and `ddlThatWouldGrowThemTooLargeIsRefused`

In each of the two orders, a cluster of 0.2.0 was left dying and then started with the fix. It opened, another branch had its own row and its own delete, and both branches could be rebased. That was done by hand, and no check repeats it.
