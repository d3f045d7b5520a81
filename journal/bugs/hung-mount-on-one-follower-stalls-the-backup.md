# A mount that hung on one follower stalled the backup

Found by independent model-run testing of 70dcf0bd.

## How it showed

Nothing was saved for 90 s, though two other replicas could send.

## Cause

A replica reported that it was at work for as long as its thread lived.

## Fix

After 15 s without a step it reports a stall, the status names it, and the next replica gets the order too. The first keeps it: giving up would never finish on a store that is as slow for all. Such a store may get some files twice. It waits for `upgrade finish`.

## Tests

`SendersTest`, and `regressions/backups/hung-mount-on-one-follower-stalls-the-backup.py`
