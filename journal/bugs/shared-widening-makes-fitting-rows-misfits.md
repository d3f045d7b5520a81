# A row had to fit a type that neither side had any more

Found by independent model-run testing of 03e44ccd.

## How it showed

Two branches widened `integer` to `bigint`, and one merged. With 5000000000 in production, any DDL on the other failed with `22003`, and after a later merge the row vanished.

## Cause

A row was taken back to the anchor's type and then through the branch's edit.

## Fix

`Detours` turns such a pair into one conversion, also where the two sides chose different wider types. Trees that exist cannot follow that way, so they are built again, and P stands still meanwhile.
The plan decides which trees get which ids, so the anchor has a flag for it. A branch of 0.2.0 gets the flag with its next DDL, reset or rebase.
A conversion that depends on a time zone still takes the detour.

## Tests

`LaterMergesTest.aValueNeedNotFitTheTypeThatBothSidesLeft`
