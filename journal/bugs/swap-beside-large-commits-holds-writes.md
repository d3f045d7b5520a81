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

The script's load was then traced on its two cores, by each thread's time running and waiting to run. The slowest writes came before the merge as well as in it, and no disk sync was slow beside them.
Production's loop ran for 70 to 80 ms and waited 120 to 135 ms for a processor, behind the mirror's loops and both nodes' collectors. In others a compaction took one core. So a pause around the swap alone would not be enough.

| Slowest write in ms; alternating runs at `1c4a0d69` | Before the merge | Its request | Merge | Revert |
| --- | --- | --- | --- | --- |
| As it is | 136, 129, 84 | **311**, 113, 108 | 220, 215, 238 | 79, 243, 173 |
| Compactions at nice 10, two runs | 240, 105 | 114, 112 | 254, 160 | **345**, 85 |
| The mirror pays the budget for its large commands, and rests up to twice as long as each took | No run ended | | | |
| The branch node, flushes and compactions moved to other cores; one earlier run | 51 | 47 | 91 | 69 |

Neither change was kept. The lower priority showed no gain. The paced mirror never caught up: two runs were stopped after 120 s. In a third it was 29 s behind after about as many seconds of load, and `merge apply` was still waiting long after production had swapped.
That trades a slow write for a wait without end. The last row shows that the cause is the shared cores.

## Test

The script of this name, which is expected to fail. It is smaller, on two cores.
