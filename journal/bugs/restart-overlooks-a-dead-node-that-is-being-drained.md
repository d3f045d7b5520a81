# Restart overlooked a dead node that was being drained

Found by independent model-run testing of 70dcf0bd.

## How it showed

`restart` stopped a second replica while a dead node, already out of the file, still had a vote.

## Cause

It knew only the file's nodes.

## Fix

It stops no shard node while the layout has a holder that the file lacks. It has no address at which to ask that one, so it waits for a live one too. `status` still lists only the nodes of the file.

## Tests

`regressions/replicas/restart-overlooks-a-dead-node-that-is-being-drained.py`
