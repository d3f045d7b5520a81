# An insert under a wider key hid production's rows

Found by independent model-run testing of 9256e403.

## How it showed

A branch added `version` to its primary key and inserted version 2 of each row. Every version 1 vanished. It came with the identities of 0.3.0.

## Cause

An insert held the old key that its own key gives. That is right only if no other key of the branch gives the same, and the test was merely that the old key can be computed.

## Fix

`OneToOne` decides whether a mapping keeps keys apart, and says no where it is not sure. Otherwise a write holds only the row that it found.

## Tests

`OwnWriteHoldsTest.anInsertUnderAWiderKeyHidesNothing`
