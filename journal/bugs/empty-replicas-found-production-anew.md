# Empty replicas founded production anew

Found by independent model-run testing of 70dcf0bd.

## How it showed

All three production nodes started without their folders. Clients got `42P01` for a table that had rows.

## Cause

A group started whenever all its members were up and empty. Nothing outside the group said that it had run before.

## Fix

[The layout records the founding](../founded-once.md). The replicas wait, and `status` says for what. It needs version 6.

## Tests

`RaftGroupTest.emptyReplicasOfAFoundedGroupWaitForAnOverride`, and `regressions/replicas/empty-replicas-found-production-anew.py`
