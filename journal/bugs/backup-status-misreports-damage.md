# The status of a backup forgot its damage

Found by independent model-run testing of 70dcf0bd.

## How it showed

`backup verify` found a missing piece. After a restart of the catalog, `backup status` named no problem.

## Cause

The finding was only in the leader's memory.

## Fix

The first finding is logged with the backup, until a reading finds none or a new backup starts. It waits for `upgrade finish`.

## Tests

`BackupLifeTest.aCopyWritesNothingUntilItIsToldToAndRemembersDamage`, and `regressions/backups/backup-status-misreports-damage.py`
