# Deleted rows came back if production wrote while the holds moved

Found by independent model-run testing of the fix to [holds that stalled the shard](another-key-under-many-own-writes-stalls-the-shard.md).

## How it showed

A branch with a key of its own had deleted 60,000 rows, and another merged a new key. Just after the swap production changed the old key's column, an ordinary one by then, in ten of them. Those were back for good.

## Cause

The slices looked each row up by its old key among the mirror's present rows, as after a pause. But these holds were due at the swap, and the mirror had gone on. A branch that had to rebuild after such a swap did the same, and had done so before.

## Fix

A hold that begins at a swap notes the tables whose keys that swap moves. Their holds go by the frozen rows, which are those of the swap's moment. If production has changed the key once more meanwhile, they go by the present rows.

## Tests

`OwnWriteHoldsTest.aLongMoveGoesByTheRowsOfTheSwap`
