# An outage of the backup's store killed the catalog

Found by independent model-run testing of 70dcf0bd.

## How it showed

With 20,000 sequences, a catalog of 384MB ran out of heap 90 s into the outage.

## Cause

Each waiting moment held its own map of all counters.

## Fix

Only the newest four do. Older ones share the highest values of them all, which is as safe, since a counter need only be above what was given out. The queue's length also falls with the number of shards.

## Tests

`MomentQueueTest`, and `regressions/backups/backup-store-outage-kills-the-catalog.py`
