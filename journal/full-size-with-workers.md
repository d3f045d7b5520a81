# Release 0.4.0 at full size

## The question

Twelve shards did not predict 48 [last time](full-size.md): 120 s became 292, since every phase waited for its slowest machine. Since then builds have moved to workers, seeds go table by table, and a brake paces background work.
On twelve shards the cycle now takes 101 to 125 s. How long does the slowest of 48 take? Do 48 shards carry 35,000 writes a second, which they did not? Does a backup of 150 GB go on beside a cycle and faults, and is a lost machine rebuilt meanwhile?
Only the full size can answer, so this is one run of it.

## The first try gave no result

It ran `5de2ba30`, and was steered by hand, a step at a time. Over twenty minutes passed between steps, and it ended before any latency log was gathered or any row checked. These times are from its progress lines.

| Cycle | Branch | Alter | Merge | Then |
| --- | --- | --- | --- | --- |
| With 25 branches | 230 s, and 242 more for the other 24 | 85 s | 58 s | Not settled after 3.5 minutes: branch followers needed snapshots, and their 24 GB disks had no room |
| The next, which undid it | 68 s | Not ended after 214 s | | Not traced, and not seen again |

Three machines failed by themselves. One production machine had a sick disk from the start, and the first copy waited 157 s for it as a lender: a seed has only one lender at a time. A branch machine vanished, and ten minutes later
its replicas were rebuilt on others, which then held four. That may be why the second alter was slow. A load machine with a catalog node vanished too.

With all copies made, that first branch spent 73 s on cuts that failed, as one shard or another was slow. `b56f974e` made a cut wait for one round of the slowest shard's log in place of two.

## The second try

It ran `b56f974e` from one script with deadlines, rehearsed on one machine, and held the machines for 27 minutes. [The docs](../docs/scale.md) have its table. To fit the budget that was left, it dropped the backup and the 25 branches,
and waited only 20 s for the second cycle to settle. That was too careful: loading took 8 minutes where 12 were allowed, and a third of the budget stayed unused.

| | `301eb0d5` | Now | Twelve shards, at `a8082264` |
| --- | --- | --- | --- |
| Branch, alter and merge, s | 53, 102, 137 | 58, 47, 40 | 34, 37, 41 |
| Settled | Over 506 | 262 | 244 |
| Idle p99 at 15,000 writes/s, ms | 25, with transfers in one round | 48 | 53 |
| Writes over 300 ms at that rate | 48 of 7.6 million | 415 of 4.4 million | None |
| 35,000 writes/s | 20,000 to 25,000 completed, and waits reached 140 s | All completed, and waits reached 1.8 s | |

The hosts differed between these runs. The cycle has halved and the peak is carried, but **the first branch is no quicker, and more writes are slow at the test rate.**

### How long the slowest of 48 takes

| Phase | Most shards | The last | What might mend it |
| --- | --- | --- | --- |
| Branch | 2.8 GB/s in all, and 93% after 34 s | 57 s. Progress said "1 s left" for over 10 s | A second lender, which was not built |
| Alter | The 24th build ended after 28 s, and the 44th after 34 | 47 s. Branch machines were 18% idle at the median, as two more replicas filled beside each build | Fill followers later, which delays the swap |
| Merge | Half of the 144 builds ended within 22 s, and 130 within 31 | 40 s. The last replica took 62 s, and no longer holds up the swap | |

With no stragglers the cycle would take about 90 s. So 80 needs quicker usual shards too.

### The slow writes

We took twelve of the worst stalls, and read the machine's counters for the ten seconds around each.

| Stalls | The host took | |
| --- | --- | --- |
| Seven, on leaders | 27 to 48% | In six the lead then moved. Shard 5's went to a peer that was losing 29%, and stalled again |
| Two, on load machines, after the swap at the peak | 31 and 34% | Writes queued for a free connection. One of the two held 3,926 writes, over a third of the peak's slow ones |
| Two, on leaders, during the merge at the peak | 6% | Each was a quarter idle beside its build. Not traced |
| One, on a leader, 6 s after the first swap: 164 writes, up to 847 ms | 2% | It was 60% idle. Its log shows a pause of the process of 144 ms, which does not explain it all |

A usual machine lost 4 to 5% to its host. That does not clear the cycle: its work on all machines at once may be what fills the hosts. The idle stretches were only 30 s, and had 2 and 11 slow writes.
Leads moved 110 times in the two cycles: 63 for unfinished work, and 47 for slowness. A merge should move none.

### A silent leader

Both shards had a new leader 0.43 s after the fault began, yet single writes waited for 1.2 s. The dead machines answered again, with resets, after about 1 s. We guessed that gateways waited for the old leader until then. That was wrong: the writes waited in [the new leader's backlog](backlog-at-failover.md).
At 15,000 writes/s, `301eb0d5` held them for 469 ms.

## What it left open, on twelve shards

The budget allowed a quarter of the size: `01ae2d65`, 375 million rows and 3,750 writes/s, on 55 machines for 39 minutes. Four more ran SeaweedFS, behind an S3 server on each node's loopback. It ran once, and no node logged a warning.

| | With 25 branches | The next, which undid it, beside a base and faults |
| --- | --- | --- |
| Branch, alter and merge, s | 47.6, 57.2, 32.3 | 45.9, 41.9, 28.5 |
| The cycle, s | 137.6 | 116.9 |
| Write p99 when idle, and in those phases, ms | 39; 43, 49, 39 | 50; 46, 51, 49 |
| Longest hold at the swap, ms | 8.7 | 12.9 |
| A small table's first answer, s | 7.3 | 7.0 |
| Settled | Not 41 s after the swap | Not awaited |

### 25 branches

The other 24 took 171 s, which the cycle does not count. Each answered within 766 ms, and the last 110 s were spent waiting for builds: one branch rewrites the large table. All were live after the merge.
Seventeen writes took over 300 ms, and up to 401, all before the alter and on one leader whose host took 35%.

**Lag had a p99 of 95 to 103 ms until the swap, and of 30 s after it.** Six probes failed after 30 s or more, which is when a probe gives up. At the swap every branch replica began one more build of the large table, which took 27 to 98 s, three at once on two cores.
We guess that this was the copy of the branch that rewrites the merged column, and that only it lagged. The probe does not record its branch, so we do not know.
The branches were dropped 74 s after the swap. Two followers that were still building then said that they "cannot apply the command" yet, and finished their builds first, for up to 25 s more.

### A backup, faults and a lost machine

Shard 0's leader was destroyed 94 s before the second cycle's branch, and the backup began with that branch. So the whole cycle and most of the base ran with two replicas of that shard. Killed nodes kept their unsynced writes.

| Fault, in order | During | Slowest write, ms | Over 300 ms |
| --- | --- | --- | --- |
| A leader's machine destroyed | | 655 | 91 |
| A follower killed | First copy, base | 207 | 0 |
| A leader cut off for 15 s | First copy, base | 477 | 38 |
| A branch shard's leader killed | Alter, base | 112 | 0 |
| A follower of the catalog killed | Merge, base | 121 | 0 |
| A leader killed | Base, 13 s after the swap | 590 | 82 |
| A follower killed | Base | 141 | 0 |
| None, for 325 s | Base | 545 | 32, nearly all from one load machine whose host took 39 to 52% |
| The lost replica rebuilt | Base | 477 | 13, as the receiver gave up the lead of its own shard |
| A follower that had sent a base killed | Running backup | 131 | 0 |
| The catalog's leader killed | Running backup | 156 | 0 |

The first two followers were meant to be leaders, but the leads had moved. No fault hit a replica while it sent a base, or the catalog's leader during a base or the ten minutes.

No write of the load failed, and all 380,192,782 of its rows were right. `config.rebuild` came 607 s after the loss, and 66 s later the shard had three replicas again, from a snapshot of 4.3 GB.

**`backup start` took 599 s** for about 26 GB, which is 4 MB/s a shard. A sender puts one piece of 2 MB at a time, and `curl` took 0.15 to 0.7 s to put such a piece from the senders' machines. That explains the rate.
The store was slow: its master used most of its machine, even before the backup. Several pieces at once might hide such waits, and were not tried.
`backup status`, asked every 3 s, never named a problem. Once it ran, its latest time was about 3 s old, and about 6 s when the catalog's leader died.

### The restore

Every node was killed and its data deleted, without `backup stop`. A new cluster on the same machines restored the latest moment in 130 s. Each of the 36 replicas fetched its own copy, most at 30 to 40 MB/s.
The base was older than the second merge, so each then built that table again, in 14 to 27 s.
All eleven tables had the same count, two sums and latest time as before, and the large one the same columns and indexes. Rows were not compared one by one.
