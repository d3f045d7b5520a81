# Writes held nothing while production lacked the table

Found by independent model-run testing of 03e44ccd.

## How it showed

Deleted and replaced rows came back after a dropped table was reverted, and after both sides had created the same table and the branch was rebased. A check that every visible row met was refused.

## Cause

Keys were noted only while the branch had production's table, and a change of key that was followed by a drop was never carried over.

## Fix

A write always notes its identity, which needs no production row where it is the branch's own key. That includes a table that the branch created, so that its merge has nothing to do in bulk; the cost is a second tree written for each such row.
Where keys are missing (a branch of 0.2.0, or a created table whose key has changed), the own rows' keys are added when the table becomes shared. A drop no longer matters, since no merge moves the keys.

## Tests

`OwnWriteHoldsTest.ownRowsHoldTheirKeysOnceProductionHasTheSameTable`. The script has the two cases with a revert.
