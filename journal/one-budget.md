# One budget for a node

Its allowance has been replaced by [three rules](brake.md).

## The problem

Eleven rules paced background work, each with its own signal and floor, and checksum scans had none. Every shard's rules claimed the same
spare cores, so 48 shards on three nodes took the write p99 from 5.4 ms to 171 in a merge. Elsewhere they wasted cores: on machines of two, a build of 45
core-seconds took a follower 66 s with 0.4 cores idle, and a leader up to 409 s. Under `taskset`, three full cores read as 43% busy.

The figures below come from two layouts of EPYC virtual machines, whose hosts change their speed from minute to minute. Most are single runs.

| Layout | Is |
| --- | --- |
| Apart | One shard of 12 million rows at 312 writes/s. Each of its three production and three branch replicas has a machine of 2 cores. |
| Together | Four shards of 10 million rows in all at 500 writes/s. Both clusters, with three replicas, and the load share one machine of 8 cores. Writes alone keep 40% of it busy. |

## What harms a write

**How much work runs.** Apart, with all three replicas building, the grant was switched every 1.5 s within one merge, so that the host's drift cancels.
Each row has 1,700 to 2,000 writes.

| Processors granted | p50, ms | p90 | p99 |
| --- | --- | --- | --- |
| 0.02 | 6.95 | 9.7 | 12.8 |
| 0.5 | 7.29 | 10.1 | 15.0 |
| 1 | 7.22 | 10.1 | 13.5 |
| 2, which fills the machine | 7.50 | 11.4 | 17.6 |

So the first processor is nearly free, and the harm comes when none is left idle.

**The wait for a core.** Together, the network threads' mean wait in the run queue was 14 µs when idle, and 87, 100 and 162 µs at grants of 0.5, 1 and 3
for each production node. In half-second bins, those with a p97 over 25 ms nearly all had under a quarter of the machine idle.

**Not the disk, there.** Bins that wrote 280 MB/s had a p97 of 8 to 12 ms, and bins that discarded over 500 MB/s had 4 to 10, against 5 or 6 when idle. We had
blamed deletions for the slow seconds after a swap, and cut their rate to a quarter, which changed nothing.

**The scheduling class.** One merge each, together, with the grant fixed. The idle p99 between them ranged from 10 to 22 ms, so only large effects could show.

| In `SCHED_IDLE` | Grant | Network threads' wait, µs | p99, ms | Seconds |
| --- | --- | --- | --- | --- |
| Nothing | 1 | 100 | 19.9 | 17.2 |
| Builders | 1 | 131 | 27.1 | 20.6 |
| Builders, compiler, collector and RocksDB's named threads | 1 | 117 | 16.4 | 21.4 |
| Nothing | 3 | 162 | 27.0 | 9.6 |
| Builders, compiler, collector and RocksDB's named threads | 3 | 140 | 18.4 | 11.4 |

Builders alone gain nothing from it, since they already yield. The wider setting may gain a third on a full machine. It was not taken: an unprivileged thread cannot leave
that class, and one that a busy neighbour starves holds up a safepoint, and every write with it.

**Work outside the builder.** Compactions took 0.3 to 1.1 cores through a merge at normal priority, and the compiler about one core in a cluster's first seed. The collector took under
0.25. Ingest stalls were not measured apart.

## The designs

| Design | Apart: merge, s | Its p99 against idle | Verdict |
| --- | --- | --- | --- |
| The eleven rules | 32.0 | 1.31 | |
| One allowance that holds commits within 1.2 times their usual p99 | 42.2 | 1.42 | It sat near 0.55 processors. That run's alter phase, with production at rest, read 1.27. |
| **That with 1.5 times, blame in milliseconds, and a reserve of idle time** | 25.5 | 0.99 | Chosen. It holds 0.9 to 1.2 processors, with about 15% idle. |

All three had the same builder, and every replica built. The three changes in the last row were made together, so their gains are not known apart. Their reasons were these.

- A commit's p99 was about 3.5 ms where a client's was 11 or more. A quarter of the commit is far less than the client may lose.
- A follower's sync that goes from 1.1 ms to 1.4 is over 1.25 times its usual, and harms nobody. A local wait now counts only if it alone would use up a write's slack.
- A tail needs seconds of writes, and the allowance doubled in less. Idle time shows a full machine in a few tenths of a second.

Separate allowances for processor and disk were not built. A slow disk shows in the log's syncs and lowers the one allowance, which also slows work that needs no disk.

## Wrong guesses

- **Learning the usual p99 from the latest quiet writes.** A branch node's build on the same machine doubled it within seconds, and a later merge ran nearly unchecked, at a p99 of 62 ms. It now
  takes one of the better windows of three minutes, and branch nodes on a production node's machine give way too.
- **Taking any latency at the floor as unavoidable.** A burst of compiling then licensed 30 s of harm. Now the machine must be 40% idle as well.
- **A timer of 20 ms to find stalls.** In the model that `BudgetTest` runs, it fell into step with a quota's period and the process stood still for 21% of the time. Naps of random length
  took that to 11%.
- **Adding up the evidence of syncs and wake-ups.** Good syncs hid the stalls. With the two kept apart it was 8%, and under 3% once a usual wait of zero no longer meant an unknown one.
- **Aiming at 1% of slow writes.** That leaves the p99 at the very edge: 1.3 to 1.4 times idle in the model. It aims at 0.8%.

## A host that takes the processors

[On 48 shards](full-size.md) two machines lost 30 to 48% to their hosts. Nothing was idle and writes were slow whatever the builder did, so it sat at 0.25 processors, and the merge waited 137 s for it.
The floor of awaited work now rises by half of what is taken, which is 0.55 to 0.65 processors there. Half is a guess: the writes need the rest, and a host may take more from a machine that asks for more. It was
tried only in the model. Taking finished files from a peer would end such a wait outright, and was not built.

## Short builds on a large machine

Four shards of 10 million rows in all, at 1,000 writes/s, with both clusters on 8 cores. Every grant was traced. These are single runs, on hosts that differed, and the first four ran in pairs on one disk.

| Grant | Replicas | Branch, s | Alter | Merge | Its p99, ms | Idle p99 |
| --- | --- | --- | --- | --- | --- | --- |
| The budget as it was | 1 | 5.1 | 5.7 | 6.7 | 8.3 | 7.2 |
| Fixed at 6 processors | 1 | 2.6 | 3.7 | 3.2 | 7.6 | 5.6 |
| The budget as it was | 3 | 4.9 | 9.2 | 19.7 | 32 | 4.4 |
| Fixed at 3 for each node | 3 | 2.9 | 10.5 | 11.4 | 39 | 7.9 |
| The climb, until the first slow writes | 1 | 7.7 | 6.6 | 5.9 | 7.4 | 3.5 |

With one replica, resting halved the speed and gained writes nothing. The allowance grew by 6% a step, so the build ended as it reached the idle cores. And the branch node
spent what its `ALTER` had earned on a compaction: 9 core-seconds of the merge. Three changes followed.

- **The climb.** While over two processors are idle, awaited work takes 15% of the rest in each step. A machine of two never climbs. At 25% it overshot in the model.
- **It outlasts a few slow writes**, 15% of one step's. At 25%, 48 shards missed their p99 in the model on 20 seeds of 30, and at 15% on 3.
- **A branch node's lesser work gives way** to a production neighbour's awaited work. That compaction fell to 3 core-seconds.

**They did not close the gap.** [Merges](figures-before-0.6.0.md#the-cycle) then took 9.2, 5.5 and 4.1 s, and the first branch still 5 to 6. Those runs were not traced. In the earlier ones a commit's usual p99 was 2 ms,
so one of 3 ms counted as slow, and a flush or the compiler causes 2% of those at any grant.

| Not taken | Why |
| --- | --- |
| A slack of 2.5 to 4 ms while processors are idle | In the model it missed a quota more often, and a threefold slowdown. It was not timed on a real machine, and is the next to try |
| A queued task goes by its present priority, so that a leader's builds go last | With three replicas nearly every copy was still built, and the lead moved four times. A third replica stays awaited after a majority has built |

With three replicas, the builds take 36 to 40 core-seconds and writes leave about 5.5 cores. Twice pg_repack's speed is 6.4 s, so it needs the third build put off and a full machine.

With each node on two cores of its own, 3 shards and 6 million rows, one production and one branch node lost two thirds of their time from 8 s before the cycle. The cycle took 43.4 s against 36.2, or 1.20 times, in one pair of runs before direct writes.
The lead left the slow production node within 3 s. The slow branch node kept its shard's build, which took the `ALTER` from 13 s to 18.

## What is left

Together, the target of 1.25 times is **not met**, and the budget trades much speed for what it gains. These two runs had the same builder.

| Together | Branch: s, p99 against idle | Alter | Merge |
| --- | --- | --- | --- |
| The eleven rules | 13.9, 5.7 | 22.1, 9.0 | 21.0, 9.9 |
| One budget | 18.0, 4.7 | 52.9, 2.9 | 49.3, 4.3 |

Builders had only 1.5 of the 8 cores then, and a quarter of the machine was idle. The rest of the harm is from work that the budget does not hold back: the compiler, and compactions at their floor, which
run at normal priority and do not yield.

A later run with three replicas took 66 s at 5.3 times idle. Its awaited work had a floor of 0.25 processors, and the floors of six nodes' other work filled the machine. Awaited work now
gets at least a tenth of the machine, and other work less. That was measured only with one replica, at 1,000 writes/s. The budget's rows have a newer builder than the rules' row.

| Together, one replica | Merge, s | Its p99, ms | Idle p99 |
| --- | --- | --- | --- |
| The eleven rules | 7.5 | 12.5 | 4.9 |
| A floor of 0.25 processors | 33.3 | 7.0 | 2.4 |
| **A floor of a tenth of the machine** | 8.3 | 8.1 | 4.5 |
| That, tolerating four times the usual p99 while half of the machine is idle | 8.8 | 7.0 | 4.4 |

The last row gained no speed, and doubled the p99 in the model, so it was dropped. The runs' hosts differed, as the idle column shows.

A real quota was tried only in the model. The latency of a served table larger than memory is not measured. Nodes with `memory = "512MB"` now load 52 million rows (2.9 GB), branch, alter and build half of a merge
in control groups of 600 MB without being killed. That run was then stopped, and the groups did not count what the nodes had taken at their start.
