# Small merges held writes for seconds on nodes with many shards

Found by independent model-run testing of 03e44ccd. The project's own records had it at 1 s, with no cause.

## How it showed

With 48 shards on three nodes and both clusters on 8 cores, nine merges of 20,000 rows each held writes for up to 4.7 s. The slowest write just before took 29 ms.
A first `branch create` on that cluster did the same, for 3.5 s and more.

## Cause

We sampled each thread's processor time four times a second, and took a flight recording of every node.

No write waited long for any one thing. The longest time from sending to the answer was 0.5 s, and the rest was the client's queue: its 8 connections fell behind 300 writes a second for the whole window.
The cores were 1 to 5% idle throughout, against 40% before.

The catalog sends each step of a switch to all shards at once. Each of production's 144 replicas then ran it on its own thread, at normal priority, and so did the 144 of the mirror, three times over.
A second later every store flushed and compacted to free a few kilobytes. That came to some 10 s of processor time for each merge:

| Threads | Cores before | In the merges |
| --- | --- | --- |
| Loops of the branch shards | 0.42 | 1.35 |
| Loops of production's shards | 0.26 | 0.94 |
| Flushes, compactions and chores, in both | about 0 | 1.2 |
| The optimizing compiler, in both | 0.1 | 0.6 |

The profile had no peak: it was cold code, 288 times. The budget saw next to none of it, since it priced work by the byte and by builder threads' time, and these shards hold 400 rows each.

## Fix

`Turns` is one line for each node and priority, in which those steps wait while there are production writes. [Storage](../../docs/storage.md#turns) has the rules.
A small build, which copies on its shard's loop, now also pays the budget for that time.

| Tried | Slowest write, one run each |
| --- | --- |
| Before | 7,731 and 7,216 ms |
| One step at a time, with the rest that the budget gives | 952 ms, and 5 s in the first `branch create`. The budget's floor is a tenth of the machine for each of six nodes, which is more than was idle |
| Rests by the idle share, while four or more steps wait | 690 ms, and 2.3 s in `branch create`. Seeds come one by one, so their line was never long |
| Rests by the idle share and the node's number of shards | 239 ms, of three merges |

We first gave production's swap a turn too. That gains nothing: a gateway that has seen one shard swap makes each of the others swap for its next write, which then waits for it.
We did not try to lower the priority of branch nodes that share a machine with production, since any other busy process would then starve their elections.

## Measured

The command in [merging](../measurements-of-features.md#small-merges-and-estimates), in this order, on 8 cores of a machine whose other cores and disk were busy.

| Code | Slowest write before the merges, ms | Beside them, ms | Their median write, ms | A merge, s |
| --- | --- | --- | --- | --- |
| `9256e403` | 24 | **7,731** | 4,636 | 1.9 to 4.1 |
| `4a0fbf80` | 38 | 209 | 10 | 4.3 to 8.4 |
| `9256e403` | 98 | **8,536** | 2,843 | 1.2 to 3.5 |
| `4a0fbf80`, with the higher charge that is described below | 42 | **331** | 17 | 5.6 to 10.5 |
| `9256e403` | 94 | **14,127** | 7,354 | 1.7 to 4.2 |
| `4a0fbf80` | 43 | **315** | 14 | 4.3 to 10.2 |

So the client no longer falls behind, but the limit is still missed by a little. In the runs that we traced, the slowest writes came as production began its builds or swapped, which all shards do at once.

## What it costs

Those merges take two to three times as long on the full machine. Without writes nothing waits, and with under one shard for each processor the rests are shorter than the steps.

## Tests

`TurnsTest` has the line's rules. `TurnsSimulationTest` fills a node's line, and checks that each kind of step waits behind it, and that writes and production's swap do not.

## What is left

One run each, on the same 8 cores of a busy machine and a shared disk, with a branch that rewrites a column and adds an index. Each figure is the slowest write, in ms.

| Case | Before the branch | `branch create` | Its DDL | Merge | Revert |
| --- | --- | --- | --- | --- | --- |
| 48 shards, 200,000 rows | 19 | 192 | **597** | **1,579** | **513** |
| 2 shards, 2 million rows, 350 transactions a second on one row | 32 | 65 | 117 | 299 | 188 |
| The same table, 500 updates a second, and 1.3 processors for each production node | 40 | 173 | 34 | 227 | 46 |
| 2 shards, 1 million rows, beside repeated commits of 500,000 rows | 95 | 118 | 93 | 221 | 140, and **312** just after |

**48 shards with 4,000 rows each.** Those builds run on the shards' loops, at the priority of writes. The budget holds each node to its floor, a tenth of the machine, but six nodes share this machine and a third of it was idle.
We tried charging three times as much for that time. The merge then took 22 s in place of 13 and its slowest write 2,805 ms, so we took it out again. In that run `branch create` also held a write for 531 ms. Not tried: one floor for all of a machine's nodes, and sending such builds through files on a crowded node.
It has no script, since it takes over two minutes and all of 8 cores.

**The hot row** came closest as production's builds began: three floors and the compilers left 3 to 5% idle for 2 s.

**The quota** was imitated, by stopping each node for the rest of every 100 ms once it had used its share, and telling it of two processors. With 0.7 processors, and a node that believed in eight, the floor alone was more than the quota, and writes fell 13 s behind.

**A table larger than memory** was not tried, since the machine has 125 GB.

The first of these cases was [taken up again](builds-on-a-shared-machine-hold-writes.md), and so were [the large commits](swap-beside-large-commits-holds-writes.md).
