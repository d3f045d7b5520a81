# A merged wider key hid sibling rows if the branch was not rebased

Found by independent model-run testing of b66318f8.

## How it showed

A branch with over 2,000 holds on a shard merged its own wider key, and an own row of another table stopped the rebase that ends a merge. Production's new siblings of held rows were missing on the branch, and an `UPDATE` of one row made its sibling vanish.

## Cause

A long move of holds was put off after the branch's own merge, counting on that rebase. Until then one hold of the narrower key hid every row that shared it.

## Fix

No move is put off any more. A long one [holds the branch and goes in slices](another-key-under-many-own-writes-stalls-the-shard.md).

## Tests

`OwnWriteHoldsTest.aMergedWiderKeyHidesNoSiblingBeforeTheRebase`
