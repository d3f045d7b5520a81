# A dropped branch refused a restore

Found by independent model-run testing of 70dcf0bd.

## How it showed

A new cluster that had once had a branch failed a restore with "shard 0 is not empty".

## Cause

A branch's cut logs a marker, and a shard took any entry in its log for tables.

## Fix

A shard takes a restore unless it has had a table, and drops its markers. The leader says so in the command, so older entries keep their effect. It waits for `upgrade finish`.

## Tests

`BackupLifeTest.stopSavesAllThatWasAcknowledged`, and `regressions/backups/dropped-branch-refuses-a-restore.py`
