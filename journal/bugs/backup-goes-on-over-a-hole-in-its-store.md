# A backup went on over a hole in its store

Found by independent model-run testing of 70dcf0bd.

## How it showed

The folder fell back by 8 s. The status stayed clean, and no later time could be restored.

## Cause

The archiver went on from its memory, and checked only the label.

## Fix

Each round reads the last index back. `Upkeep` also lists all that the newest moment needs, at the start, before each sweep and every 30 s, which finds a loss that spares the last index, and a backup that an earlier release spoiled. Either finding is a gap: the coverage is read from the store again, and a new base is sent.

Only `backup verify` finds a file whose content is damaged, or the loss of one that only older moments need.

## Tests

`ArchiverTest.aStoreThatLosesItsLastFilesGetsANewBase`, and `regressions/backups/backup-goes-on-over-a-hole-in-its-store.py`
