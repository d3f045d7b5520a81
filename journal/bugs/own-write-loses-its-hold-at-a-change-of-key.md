# A hold was forgotten if production lacked the row at a change of key

Found by independent model-run testing of 03e44ccd.

## How it showed

A branch deleted key 1 and inserted key 2, and production had neither when another branch merged `integer` to `numeric` for the key. Once production inserted both, row 1 showed, and a rebase was refused for a duplicate of row 2.

## Cause

A hidden key was translated by translating production's row, so a key without a row was dropped.

## Fix

The merge does not touch the keys (see [own-delete-undone-after-production-changes-key](own-delete-undone-after-production-changes-key.md)). At a rebase, a new key that follows from the old one is computed from the key alone. A row is still preferred where there is one, because a key keeps no trailing zeros of a `numeric`.
The own rows' keys are added as well. For a new key of other columns, see [own-delete-is-forgotten-at-a-rebase](own-delete-is-forgotten-at-a-rebase.md).

## Tests

`OwnWriteHoldsTest.aKeyWithoutARowIsHeldAcrossAConversion`
