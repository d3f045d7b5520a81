# An own key '2.5' hid production's '2.50'

Found by independent model-run testing of 9256e403.

## How it showed

A branch converted a `numeric` key column to `text` and inserted '2.5'. The row '2.50' vanished.

## Cause

An insert held the key that its own converts back to, and both texts give one number.

## Fix

That is done only where the old type has no equal values of different forms. Elsewhere a write holds the row that it found, and an insert holds none.

## Tests

`OwnWriteHoldsTest.anOwnTextKeyHidesNoEqualNumber`
