# A deposed leader of the catalog deleted the backup's log

Found by independent model-run testing of 768ecd60. It came with 82d0c6b6, and was in no release.

## How it showed

A new leader was paused while it listed the indexes, and a third went on. When it woke, it deleted every log file after the index that it had seen. Times that the status offered could not be restored.

## Cause

The first fix for [a clone's log files](exact-clone-spoils-the-backup.md) deleted the files beyond the last index. It had weighed a deposed leader that writes late, and not one that deletes late. No check of the lead can come close enough to a deletion.

## Fix

Nothing is deleted. Such files are compared with the shard's log, and a difference is a gap.

## Tests

`ArchiverTest.logFilesThatNoIndexNamesStayAndAreAGapOnlyIfTheyAreOfOtherWrites`, and `regressions/backups/deposed-leader-deletes-the-saved-log.py`
