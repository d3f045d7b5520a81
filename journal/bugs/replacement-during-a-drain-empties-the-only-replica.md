# A replacement during a drain emptied the only replica

Found by independent model-run testing of 70dcf0bd.

## How it showed

The only holder of a shard was dead and being drained. Its replacement started with an empty disk, and the empty shard was moved on and served.

## Cause

`DataFolder.requireOnlyCopiesIn` counted the empty joiner as a second copy.

## Fix

It counts settled voters. The replica [would not start empty](../founded-once.md) now anyway.

## Tests

`regressions/replicas/replacement-during-a-drain-empties-the-only-replica.py`
