# A write hid every production row that claimed its key

Found by independent model-run testing of 03e44ccd.

## How it showed

Under a branch's own key, row 2 collided with row 1 and was a misfit. The branch updated row 1, and production fixed row 2. Row 2 never showed.

## Cause

`Branch.write` hid all claimants of the key, and not only the row that showed.

## Fix

A write hides the one row that it replaced. Deleting an own row also hides the row that it was covering, so that a delete makes no other row appear.

## Tests

`OwnWriteHoldsTest.aWriteLeavesACollidingRowAlone`
