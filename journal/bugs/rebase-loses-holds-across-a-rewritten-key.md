# A rebase lost its holds where production had a new key and had rewritten the old one

Found by independent model-run testing of 9256e403.

## How it showed

Production took a new primary key, and then rewrote a column of the old one (`USING id + 2`). An older branch's rebase was refused with a duplicate key, for a row of
production's that an own row stands in for. A test then showed worse: if production had moved a deleted row to another new key, it was back after the rebase, and the row that had taken its key was hidden.

## Cause

A rebase finds each held row by working the old key out from production's present rows. A rewrite has no way back, so it went only by the rows at which the branch had stopped.

## Fix

Where the rewrite keeps keys apart, the held keys are converted forwards instead, and compared with the present rows' values in those columns. A move keeps the converted form of each key that it must search for.
Where production has dropped a column of the old key, or may have given two keys one result, nothing names the row any more, and the rebase still goes by the rows at which the branch stopped.

The first idea was only to excuse the collision in `PendingView`. That would have left the deleted row showing.

## Tests

`OwnWriteHoldsTest.aRebaseFindsHeldRowsByTheirRewrittenKey` and `aLateDeleteFindsItsRowByItsRewrittenKey`.
