# A rebase onto a wider key hid rows that the branch had never seen

Found by independent model-run testing of 9256e403.

## How it showed

A branch updated a row. Production widened the key, and inserted a second row with the same old key. After the rebase that row was missing.

## Cause

The move gave a hold to every row that had the old key.

## Fix

A key moves to one row. Of several it takes the one whose new key the own row or the deleted row has, and otherwise the lowest.

## Tests

`OwnWriteHoldsTest.aRebaseOntoAWiderKeyHoldsOnlyTheRowsThatWereWritten`
