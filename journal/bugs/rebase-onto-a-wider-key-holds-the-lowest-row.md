# A rebase onto a wider key held the lowest row, not the written one

Found by independent model-run testing of the fixes after 9256e403. It had passed on 0.2.0.

## How it showed

A branch changed a column that then became part of production's key, and inserted a row. After the rebase both writes hid new rows of production's that shared their old keys, and the replaced row was back.

## Cause

Only a delete noted which row it had found. For an update the move guessed by the own row, and an insert was taken to hold whatever had its key.

## Fix

An update notes production's row as well, and an insert notes that it found none. Under a wider key an insert holds only its own key. So an update on a branch takes disk for the row that it replaces too.

## Tests

`OwnWriteHoldsTest.aRebaseOntoAWiderKeyHoldsWhatEachWriteFound`
