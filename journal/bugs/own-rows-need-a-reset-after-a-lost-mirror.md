# Own rows needed a reset after a mirror was lost across a change of key

From the project's own records, where it was reasoned.

## How it showed

It was not reproduced. If most of a branch shard's disks lost the mirror, and a merge changed a key meanwhile, the branch refused to answer until a reset.

## Cause

The hidden keys were translated by the old rows, which were gone.

## Fix

Another branch's merge translates nothing (see [own-delete-undone-after-production-changes-key](own-delete-undone-after-production-changes-key.md)), and a key that follows from the old one needs no row. The refusal remains only where the branch's own rebase or merge moves to a key of other columns while the old rows are lost.

## Tests

None plays the loss of the disks. `OwnWriteHoldsTest.anotherBranchsNewKeyWritesNoHiddenKey` shows that the step which needed the rows is gone.
