# Status showed a replica that could not vote as sound

Found by independent model-run testing of 70dcf0bd.

## How it showed

Three replicas were listed on nodes that were up. Stopping one stopped the shard.

## Cause

A node reported only its voters' trouble.

## Fix

The node's own status names a replica that has no vote, and what it waits for. The node stays `up`, so that a move raises no alert. The catalog's list of nodes does not have this yet.

## Tests

`regressions/replicas/status-shows-a-replica-that-cannot-vote-as-up.py`
