# Another branch's new key rewrote a million hidden keys in one entry

Found by independent model-run testing of 03e44ccd.

## How it showed

One branch had deleted 1,000,000 rows, and another merged a new primary key. Every branch on the shard gave `57P03` for over 20 s.

## Cause

Each of production's swaps deleted and wrote again every hidden key of every branch, on the shard's loop.

## Fix

Another branch's merge writes no hidden key (see [own-delete-undone-after-production-changes-key](own-delete-undone-after-production-changes-key.md)).

The branch's own rebase moves them [in slices](own-rebase-moves-all-keys-in-one-entry.md).

## Tests

`OwnWriteHoldsTest.anotherBranchsNewKeyWritesNoHiddenKey`
