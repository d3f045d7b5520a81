# A gateway whose disk hung never learned of a move

Found by independent model-run testing of 85347c78, from a lead of the testing of 70dcf0bd.

## How it showed

The gateway's syncs hung, and production's node was drained. From then on its statements got `57P03`.

## Cause

A layout was saved, under a lock, before anyone could see it. A failed write was tolerated, and a hung one was not.

## Fix

Layouts are saved in order on a thread of their own, and take effect after a second at most.

## Tests

`regressions/replicas/hung-gateway-disk-misses-a-move.py`, which CI runs
