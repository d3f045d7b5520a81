# A row that an own row masked broke a later change of key

Found by independent model-run testing of the fixes after 9256e403. It had passed on 0.2.0.

## How it showed

Under a key of its own, a branch inserted a row and production inserted the same. Converting the key then failed with `23505`, and a wider key showed both rows.

## Cause

There an insert holds nothing, and production's row is masked only for as long as the keys are equal.

## Fix

A switch that changes such a key first gives each masked row a hold, in the slices of a `KeyMove`. The holds stay if the switch is refused.

## Tests

`OwnWriteHoldsTest.aChangeOfKeyUncoversNoRowThatAnOwnRowMasks`
