# A branch's rebase across a new key stalled its shard

From the project's own records.

## How it showed

The swap rewrote every hidden key of the table, and might read the whole table, in one log entry. All branches of the shard waited.

## Cause

The keys moved in place, so they had to move at once.

## Fix

A pending switch has a `KeyMove` for each such table: a new tree, which `MoveKeys` entries fill with 1,000 keys or 5,000 searched rows at a time. It starts once the switch's trees are built, and the switch is ready when it ends.
A write that commits meanwhile moves its own key.

A key is right for the moment of its slice. If production changes the row's new key between that and the swap, the result is as if the change had come just after the rebase.

Moves without a rebase, and writes that come after the search, were [bounded later](another-key-under-many-own-writes-stalls-the-shard.md).

## Tests

`OwnWriteHoldsTest.aRebaseMovesTheKeysInSlices` counts each entry's writes. `aWriteAfterTheKeysHaveMovedKeepsItsHold` writes just before the swap.

## What did not work

Moving after the swap needs either the old table, ordered by the old key, or a branch that does not answer meanwhile. Computing the keys off the loop needs a second way for writes that come later.
