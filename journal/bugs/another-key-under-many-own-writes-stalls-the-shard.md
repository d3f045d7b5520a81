# Holds that moved without a rebase stalled the shard

From the project's own records.

## How it showed

A branch had a key of its own and 200,000 deletes, and another branch merged a new key. Every branch of the shard waited while the holds moved. So they did at the swap of a rebase, if a write had just met a row that production had moved.

## Cause

Only a pending switch could move holds in slices. Production's swap, a resume, and DDL that gave the branch production's key moved them in one entry. A write that came after a rebase's search made the swap search the table again.

## Fix

The branch is held just before production's swap, its hold owns the same `Rekeying` that a switch has, and it ends when that is done. DDL plans its move by the same rule as the swap applies.

The search now notes the new key of every row that a lookup would miss, and not only of those that are sought. So it runs at most once, and later writes look their rows up in its result. If it was skipped, the first write
to an existing row starts it. An attempt to swap gives way to that write, as to one that does not fit. Starting the search again for each such write would have starved the rebase.

It costs a whole pass where the search used to stop at the last missing key, and disk for the noted keys until the move ends.

## What went wrong on the way

The first version sized the move by the rows of a freeze that the same entry was making, and read a frozen table as a live one. Both threw inside an entry, and the tests of holds found them.

## Tests

`OwnWriteHoldsTest.keysMoveInSlicesWithoutARebase` counts each entry's writes. `aLateWriteToAMovedRowIsSearchedForBeforeTheSwap` has the late write.
