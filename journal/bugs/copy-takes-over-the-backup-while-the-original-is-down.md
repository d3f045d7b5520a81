# A copy of a cluster took over the backup while the original was down

Found in the project's own records.

## How it showed

A copy of the disks was started, and the original was not. The backup's latest times then had the copy's rows, and nothing said so.

## Cause

[Only the other writer's activity](copy-of-a-cluster-writes-into-its-backup.md) told a copy from the original.

## Fix

The backup's record notes each catalog node's host name, machine id and folder. A leader that finds none of them in its place writes nothing until `backup start` is run again. One match is enough, so machines can still be replaced one by one.
A folder's inode would tell more, but would also stop a cluster that was put back, which must go on.

It waits for `upgrade finish`. A catalog that moves or is renamed all at once needs that command too, and its status and alert say so. Clones of whole machines, with the same names, still pass.

## Tests

`BackupLifeTest.aCopyWritesNothingUntilItIsToldToAndRemembersDamage`, and `regressions/backups/copy-takes-over-the-backup-while-the-original-is-down.py`
