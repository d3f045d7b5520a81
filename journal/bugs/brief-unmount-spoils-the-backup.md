# A brief unmount spoiled a base

Found by independent model-run testing of 70dcf0bd.

## How it showed

Pieces went to the bare mount point. The status offered times, and none could be restored.

## Cause

The label was checked once for a whole base, a put made any missing folder, and nothing looked at the pieces before the base was published.

## Fix

In a folder, the label is read before and after each put and listing, and before a file counts as missing. The catalog lists a base's pieces before it writes the generation. One that lacks a piece is sent again under a new number, since the sender would only repeat its report for the same order.

## Tests

`SweepTest.aBareMountPointIsNeitherWrittenNorBelieved`, and `regressions/backups/brief-unmount-spoils-the-backup.py`
