# An exact clone spoiled the backup

Found in the project's own records, as what [an earlier fix](copy-takes-over-the-backup-while-the-original-is-down.md) left.

## How it showed

A clone with the original's places ran while that was down, and saved one log file but no index. The original went on with a clean status, and a time that it offered failed to restore: "the file ... is damaged". A cluster that is put back can meet the same.

## Cause

A new leader went on from the last index, in the same run. Log files beyond it were taken for its own, and a restore picks files by their names.

## Fix

A new leader looks for such files. If its shard's log does not reach the furthest, or has another checksum there, that is a gap, which is audited, and a new run begins. The checksum waits for `upgrade finish`. It costs a narrow listing for each shard at a change of leader. [The first try deleted those files](deposed-leader-deletes-the-saved-log.md).

A cluster that has left the location to another offers none of that one's times. An index that nobody goes on from used to stop a running backup for good, as "another cluster writes". It is now a gap, so the backup also recovers from a store that switches between two copies.

The clone itself cannot be refused. Its disks and places are the original's, and once it has written, the original looks exactly like older disks of the clone, which must go on. Addresses of network cards would tell more, but a container gets new ones at each start.

[Turns](exact-clones-times-restore-its-rows.md) have since replaced the search for such files, from version 7 on.

## Tests

`ArchiverTest.logFilesThatNoIndexNamesStayAndAreAGapOnlyIfTheyAreOfOtherWrites`, `ArchiverTest.anIndexWhoseWriterIsGoneIsAGapAndTheBackupGoesOn`, and `regressions/backups/exact-clone-spoils-the-backup.py`, which failed before
