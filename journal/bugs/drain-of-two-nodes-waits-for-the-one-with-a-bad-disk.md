# A drain of two nodes waited for the one with a bad disk

Found by independent model-run testing of 70dcf0bd.

## How it showed

`config apply` never ended, with two sound replicas and a learner that had caught up.

## Cause

Only a silent node left first. The one that could not write still answered, so it had to stay for the first step, which needs all that stay.

## Fix

Where several nodes leave one shard, the catalog asks for their health, and one with a problem leaves first. The choice then stays, since a change may start the copy again elsewhere. Health is by node, so if both have some problem the wrong one can still be picked.

## Tests

`PlannerTest.ofTwoThatLeaveAShardTheAilingOneGoesFirst`, and `regressions/replicas/drain-of-two-nodes-waits-for-the-one-with-a-bad-disk.py`
