# A restore by a named administrator reported failure

Found by independent model-run testing of 70dcf0bd.

## How it showed

The restore finished, and its command exited 1 with "the token is missing or not valid".

## Cause

The backup had a user of the same name, whose token replaced the one with which the command was following the restore.

## Fix

The restore remembers who asked for it, and that token stays good for following that one restore. Keeping the token whole would have locked out the backup's user of that name.

## Tests

`BackupLifeTest.stopSavesAllThatWasAcknowledged`, which shows the bug only in some runs, and `regressions/backups/restore-by-a-named-administrator-reports-failure.py`
