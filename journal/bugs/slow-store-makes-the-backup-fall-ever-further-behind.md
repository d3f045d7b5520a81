# A slow store left the backup ever further behind

Found by independent model-run testing of 70dcf0bd.

## How it showed

With puts of 1.5 s and serial counters that moved each second, the delay grew with each round.

## Cause

Each waiting moment needed a put of its counters, and one more came each second.

## Fix

Older moments [share their counters](backup-store-outage-kills-the-catalog.md), so a round puts at most five. Users or merges that change every second would still need a put each.

## Tests

`MomentQueueTest`, and `regressions/backups/slow-store-makes-the-backup-fall-ever-further-behind.py`
