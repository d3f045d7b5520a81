# One budget for a node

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

A real quota and 48 shards were tried only in the model. Builds give the kernel no advice about the page cache, and no served table larger than memory was measured: nodes with `memory = "512MB"` were killed in a
control group of 600 MB during the load, at about 10 million of 50 million rows.
