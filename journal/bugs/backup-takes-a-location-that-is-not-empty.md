# A backup took a prefix with other people's files

Found by independent model-run testing of 70dcf0bd.

## How it showed

On SeaweedFS, `backup start` accepted a prefix that held `records/2026/invoice.pdf`, and then deleted that.

## Cause

It asked for one key, and SeaweedFS answers that with none while emptied folders sort first. The sweep took any name that starts with a number for its own.

## Fix

The check lists whole pages until it meets a key, and passes over the markers of folders. The sweep deletes only names of just the form that a backup gives, so a wrong listing can no longer cost somebody's files.

## Tests

`ObjectStoreTest`, `SweepTest.otherPeoplesFilesStay`, and `regressions/backups/backup-takes-a-location-that-is-not-empty.py`
