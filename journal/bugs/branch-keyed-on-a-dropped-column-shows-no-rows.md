# A branch that was keyed on a dropped column showed no rows

Found by independent model-run testing, as one random episode that ended with an empty table.

## How it showed

A branch had a primary key of its own, and another merge dropped one of its columns. The branch stayed `live`, and every row of production's became a misfit.

## Cause

A dropped column reads as NULL or its default, which no key can have or tells no rows apart. The branch held for that only if the column was in production's old key.

## Fix

`History` asks the same of the branch's own key, so the branch holds as `needs_rebase` with its rows. A revert, or another key on the branch with a drop of that column, feeds it again.

## Tests

`LaterMergesTest.aBranchHoldsOnceProductionHasDroppedAColumnOfItsOwnKey`. Only the script plays the revert.
