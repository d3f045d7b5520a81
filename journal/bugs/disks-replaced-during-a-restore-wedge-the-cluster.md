# Disks that were replaced during a restore wedged the cluster

Found by independent model-run testing of 00c1ba66.

## How it showed

One shard was rebuilt while another was still fetching. Its three disks were emptied in turn, and the restore then hung for good.

## Cause

Rebuilt tables are not replicated, and a replica was not asked again once it had reported them.

## Fix

All replicas are asked until one pass has had to wait for none. A replica that has only restarted since it was done replays its log again.

## Tests

`RestoreChecksTest.aReplicaThatWasDoneEarlyIsAskedAgain`, and `regressions/backups/disks-replaced-during-a-restore-wedge-the-cluster.py`
