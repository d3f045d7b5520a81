# A copy of a cluster wrote into its backup

Found by independent model-run testing of 70dcf0bd.

## How it showed

A cluster that was started from copies of the disks resumed the same backup. A restore of production's last moment had the copy's row.

## Cause

The copy has the same owner, run and file names, and no archiver looked for indexes that it had not written.

## Fix

Nothing on its disks tells a copy from a cluster that was put back, which must go on. Only the other writer's activity does. So `SoleWriter` watches `latest` for 5 s before a backup resumes, and stays out if it keeps changing. A running backup that meets a foreign index ceases too, and says so.

Detection while running was not enough alone: the first to notice is the original, which would leave the backup to the copy.

A copy that starts while the original is down needed [another fix](copy-takes-over-the-backup-while-the-original-is-down.md). A restore does not yet compare the log's checksum with its index's.

## Tests

`ArchiverTest.aSecondWriterStaysOut`, and `regressions/backups/copy-of-a-cluster-writes-into-its-backup.py`
