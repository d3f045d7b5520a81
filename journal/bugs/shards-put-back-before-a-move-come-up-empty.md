# A shard that was put back to before its move came up empty

Found by independent model-run testing of 70dcf0bd.

## How it showed

Production's nodes were put back, and the catalog was not. The shard's new holder founded it empty, and the old holder set its replica aside on that leader's word.

## Cause

An all-empty group started whatever the stamp of its members.

## Fix

A shard whose members have changed [is never founded again](../founded-once.md). With no leader, the old holder keeps its files. The operator moves that folder across, or puts the catalog back too. It does not answer as of the copy by itself, as the manual had said.

The report's script still fails: it allows a refusal only as `55000`, and with the only shard waiting nobody can log in. The script that replaces it requires the wait in `status`, nothing set aside, and every row of the copy once the folder is moved.

## Tests

`RaftGroupTest.emptyReplicasOfAFoundedGroupWaitForAnOverride`, and `regressions/replicas/shards-put-back-before-a-move-come-up-empty.py`
