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

## What it costs

Those merges take about twice as long on the full machine. Without writes nothing waits, and with under one shard for each processor the rests are shorter than the steps.

## Tests

`TurnsTest` has the line's rules. `TurnsSimulationTest` fills a node's line, and checks that each kind of step waits behind it, and that writes and production's swap do not.
