# A deleted duplicate hid its survivor under a narrower key

Found by independent model-run testing of 9256e403.

## How it showed

A duplicate was deleted on the branch and in production, and the key was narrowed or lowered. At the merge the surviving row vanished from the branch. It came with the identities of 0.3.0.

## Cause

A held key without a row was converted by itself, also where many old keys give one new one.

## Fix

Only a [one-to-one](insert-under-a-wider-key-hides-production-rows.md) conversion is made from the key alone. Any other goes by the rows, and a deleted row holds its new key only if that is free.

## Tests

`OwnWriteHoldsTest.aDeletedDuplicateDoesNotHideTheRowThatGetsItsKey`
