# A shard that was put back to before its move came up empty

Found by independent model-run testing of 70dcf0bd.

## How it showed

Production's nodes were put back, and the catalog was not. The shard's new holder founded it empty, and the old holder set its replica aside on that leader's word.

## Cause

An all-empty group started whatever the stamp of its members.

## Fix

A shard whose members have changed [is never founded again](../founded-once.md). With no leader, the old holder keeps its files. At first that was all, and the operator had to move the folder across. With the only shard waiting, nobody could even log in.

A shard of one replica now returns by itself. The old holder offers its replica to the catalog, which gives the shard back to it if the new holder's folder is from before the move too, and then moves it again. An empty folder does not count, since the disk may only be unmounted.
The new holder knows that only until it restarts. With several replicas, all of which have moved, no single old one is sure to hold the copy's last commits, so that stays with the operator. It waits for `upgrade finish`.

## Tests

`RaftGroupTest.emptyReplicasOfAFoundedGroupWaitForAnOverride`, and `regressions/replicas/shards-put-back-before-a-move-come-up-empty.py`
