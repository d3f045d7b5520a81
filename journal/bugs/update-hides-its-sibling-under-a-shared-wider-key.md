# An update hid its sibling once both sides had a wider key

Found by independent model-run testing of the fixes after 9256e403. It had passed on 0.2.0.

## How it showed

A branch had a wider key of its own, and production got one too. If the branch had over 2,000 writes, or its key was not exactly production's, an update of one version hid the other, and a delete of both got `40001`.

## Cause

The holds stayed on the old key, which no longer named one row. We had taken that to be right for any new key when we put long moves off. It is right only if the old key is the branch's own, where such rows collide, or if it stays unique.

## Fix

Holds that are not on the branch's own key follow production's key at each swap. A long move is put off only if the old key stays unique, or if the merge is the branch's own, whose rebase comes next.
Otherwise it was made in one entry whatever its size, as in 0.2.0. [That stall](another-key-under-many-own-writes-stalls-the-shard.md) was fixed later. A write's source says which identity it names, since that can now change under an open transaction.

## Tests

`OwnWriteHoldsTest.aWriteLeavesItsSiblingUnderProductionsWiderKeyAlone`

## What did not work

Holding the branch as `needs_rebase` would bound the step. But its rebase conflicts if the two keys differ, so its feed would stop for good. Several holds under one old key would need a note that grows with the siblings.
