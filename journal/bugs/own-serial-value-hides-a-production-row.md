# A branch's serial value hid a row of production's without a word

From the project's own records.

## How it showed

Production's `integer` counter passed two billion, where a branch's values start. Its rows with those ids were missing on the branch, and nothing said so.

## Cause

On a shared key the own row shows, and nothing told an insert from a replacement.

## Fix

No range is safe, since production may use any value and the branch cannot lease from it (see [serial-values](../serial-values.md)). So the own row still shows, as promised, and production's is a misfit: it is listed and queries warn.
An insert into a table whose key has a serial column marks its hidden key, and `Clashes` looks those up. Inserts from before the upgrade have no mark.

## Tests

`OwnWriteHoldsTest.anOwnInsertThatHidesARowByItsSerialKeyIsListed`
