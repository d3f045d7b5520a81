# A moved table kept dropped values

Found by independent model-run testing of 2e2105a7.

## How it showed

A column was dropped from a narrow table of 30,000 rows, beside three small tables. Once both clusters were `settled`, a file of each still held its values.

## Cause

The table had [moved to a family of its own](../own-families.md), and the purge looks only there. The old copy was under 1 MB, so the sweep had only marked it as deleted, and the seed took the file along.

## Fix

A sweep compacts a range that it has just deleted from 128 KB on, which is five bytes for each of the 25,000 entries that make a tree move. At first a crash between the deletion and the compaction left under 1 MB to an ordinary compaction. Now the same size counts for a range that is already empty, so the sweep after the restart compacts it.

## Tests

`GarbageTest.whatASmallMoveLeavesBehindIsCompactedAway`.
