# A restore before `upgrade finish` barred the way back

Found by independent model-run testing of 00c1ba66.

## How it showed

An empty cluster in mid-upgrade restored a backup of version 6. Its catalog then could not start on 0.4.0.

## Cause

A backup's records are logged as they are, and nothing said which version wrote them.

## Fix

Each index names its version from 6 on, and a restore of a later one than the cluster's is refused. Refusing every restore in mid-upgrade would have refused 0.4.0's backups too, and raising the label would have kept 0.4.0 from the times before the upgrade. 0.4.0 itself still reports a later index as an internal error.

## Tests

`RestoreChecksTest`, and `regressions/backups/restore-before-upgrade-finish-bars-the-way-back.py`
