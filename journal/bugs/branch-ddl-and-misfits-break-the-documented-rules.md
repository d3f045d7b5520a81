# Three departures from the rules for misfits

Found by independent model-run testing of 03e44ccd.

## How it showed

DDL ignored a visible row that was a misfit for another reason. A new key was accepted although a deleted row collided on it. Dropping a column and one generated from it set every row aside, for a division by the default 0.

## Cause

`PendingView` excused a known misfit from every rule, and passed over a hidden row before it looked at the reason. `RowMapping.inverse` computed a dropped generated column from its input's stand-in.

## Fix

A misfit that shows is excused only from the constraints that it had before, and only if it still shows. A collision on the key always counts. A generated column that is dropped with an input reads as NULL.

## Tests

`LaterMergesTest.aMisfitThatShowsMustFitLaterDdl`, `aNewKeyIsRefusedWhileADeletedRowCollidesOnIt` and `aGeneratedColumnThatWasDroppedWithItsInputReadsAsNull`
