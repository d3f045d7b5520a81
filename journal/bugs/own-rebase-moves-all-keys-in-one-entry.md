# A branch's rebase across a new key stalled its shard

From the project's own records.

## How it showed

The swap rewrote every hidden key of the table, and might read the whole table, in one log entry. All branches of the shard waited.

## Cause

The keys moved in place, so they had to move at once.

## Fix

A pending switch has a `KeyMove` for each such table: a new tree, which `MoveKeys` entries fill with 1,000 keys or 5,000 searched rows at a time. It starts once the switch's trees are built, and the switch is ready when it ends.
A write that commits meanwhile moves its own key. If it replaces a row that production has moved or deleted, and the search has begun, the swap makes another. That reads the whole table, and is the one step left without a bound. Starting the slices again instead would let such writes starve the rebase.

A key is right for the moment of its slice. If production changes the row's new key between that and the swap, the result is as if the change had come just after the rebase.

Without a rebase the keys still move at once. After the branch's own merge that is done only up to a limit, and past it the rebase searches the table. We first put off every long move, which was [wrong](update-hides-its-sibling-under-a-shared-wider-key.md).

## Tests

`OwnWriteHoldsTest.aRebaseMovesTheKeysInSlices` counts each entry's writes. `aWriteAfterTheKeysHaveMovedKeepsItsHold` writes just before the swap.

## What did not work

Moving after the swap needs either the old table, ordered by the old key, or a branch that does not answer meanwhile. Computing the keys off the loop needs a second way for writes that come later.
