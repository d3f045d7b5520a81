# A swap beside large commits holds writes (open)

Found by the measurements of [the fix for small merges](small-merges-hold-writes-with-many-shards.md#what-is-left): 312 ms, just after a revert.

## How it showed

Two shards of three replicas and both clusters on 8 cores, 300 updates a second, and an update of 500,000 rows of another table, again and again.
In two runs with 1 million rows, the slowest write took **319 and 323 ms**, each in the half second after the cluster's first merge swapped. Before the branch, the first of them had 110 ms.
With 300,000 rows, that first swap gave 171 ms, and seven more swaps and reverts 38 to 161.

## Cause, as far as it was traced

The cores were 1 to 3% idle. The mirror's loops took two of them to apply the large commits, and compactions and flushes of both clusters two to three, all at the priority of writes.
In the two first swaps that we recorded, no sync, pause, monitor or long task on any production node or on the gateway accounted for the wait.
What is left is waiting for processors, while the swap and the writes that it sends back to the gateway run code that is not compiled yet. We have not proved that.

One wait of 167 ms, away from any swap, was the shared disk: all three nodes' logs took 105 to 129 ms for a sync.

## What was tried

[One floor for a machine's nodes](builds-on-a-shared-machine-hold-writes.md) was in all of these runs. It does not reach this work: the mirror's applying pays no budget, and compactions always get 12 times the write rate.
Pacing the mirror would let it fall off the log under steady bulk work, and was not tried.

## Test

The script of this name, which is expected to fail. It is smaller, on two cores.
