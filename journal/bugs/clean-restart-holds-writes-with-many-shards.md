# A clean restart held writes for a second on nodes with many shards

Found by the project's own records, which had restarts holding writes for up to 448 ms on full machines, "partly not traced".

## How it showed

With 48 shards on three nodes, both clusters on 8 cores and 300 writes a second, `anabranch restart production-1` held writes for 1,189 ms. The promise is 100.

## Cause

Two crowds, told apart by the nodes' logs and by samples of each thread's processor time:

- The stopping node handed over all of its leaders within 20 ms, and each write waited for all of those elections: 121 ms.
- The starting node opened its 48 shards on 48 threads, in code that was not compiled yet. For 4 s no core was idle, and its peers on the same machine fell behind the writes.

## Fix

A handover takes one of the node's [turns](small-merges-hold-writes-with-many-shards.md), and keeps it until the term ends. One that a slow or troubled leader needs takes none. A stop takes at most about 3 s longer.

A node opens its shards on a quarter of its processors, and at least two threads.

| One run each | Slowest write | From start to listening |
| --- | --- | --- |
| Before | 1,189 ms | 9.4 s |
| Handovers take turns | 1,107 ms, and under 60 at the stop | 11.2 s |
| Shards also open a few at a time | **104 ms** | 7.5 s |

We had expected the handovers to be the whole cause. Our first measurement was worthless, since the restarted nodes inherited other, busy cores from the command line.

## What is left

That 104 ms came while the new process started beside its peers, on cores that were 3 to 9% idle, on a busy host. It did not come again on 8 cores that nothing else used.
From the stop until 8 s after the node was back, the slowest write took 38 and 53 ms at `b66318f8`, and 57 and 70 ms with [the later fix](builds-on-a-shared-machine-hold-writes.md), which does nothing for restarts.

A whole cluster that starts cold still falls behind its first writes, by 0.3 to 0.8 s in those runs, while the compiler takes two or three cores. On those other cores, the slowest of the first 20 s of writes took 49 to 179 ms in eleven runs, which began after the table was loaded. We did not try to mend that, nor a slow leader that has no warm successor.

## Tests

`TurnsSimulationTest` checks that a handover waits for its turn, and `OpeningTest` counts the threads.
