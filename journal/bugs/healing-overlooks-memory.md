# Healing overlooked memory, and short terms

Found in the project's own records.

## How it showed

Both were reasoned. Healing could double a node's replicas, which [kills it as a drain did](drain-onto-too-little-memory-kills-the-node.md). And under catalog leaders that last less than 10 s it never began, which the simulation then showed.

## Cause

The healer knew only disks. Only the time between two looks counts, and a leader's second look came after 10 s.

## Fix

A node reports its heap from `upgrade finish` on, and gets a replica only while the schema and the branches fit. A new leader looks after 0.5 s, and then ever less often.

## Tests

`PlannerTest.onlyAsManyReplicasAreRebuiltAsTheHeapHolds`, and `HealingSimulationTest.soDoLeadersThatLastOnlySeconds`
