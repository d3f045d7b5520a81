# The first release on many machines

These runs were made for the first release, before a branch could answer from one copy, or a merge swap with two. The largest had 48 shards, 1.5 billion rows, 15,000 writes/s and 25 live branches on
156 machines, so many replicas shared a machine. The targets below are that release's.

Each is one run of the [standard cycle](../docs/benchmarks.md). Two branches rewrite the large table, ten rewrite a small one, and the rest rename,
drop and add. Keys are Zipf, 5% of the writes are transactions on two accounts, and there is a point read for every four writes. Rows
average 88 bytes. Each shard kept 8 MB of log.

| | 48 shards | 12 shards |
| --- | --- | --- |
| Commit | `e5611c9` | `156364c` |
| Rows, and the time to load them with `COPY` | 1.5 billion, 536 s | 375 million, 240 s |
| Writes a second | 15,000 | 3,750 |
| Machines with one production replica | 48 | 12 |
| With two production replicas | 48 | 12 |
| With four branch replicas | 36 | 9 |
| With a gateway and a load generator. Three also hold the catalog. | 24 | 6 |

They were virtual machines of 2 cores and 8 GB, but for a larger one that also ran the cycle. They were 1 to 2 ms apart, with about 60 MB/s
between two of them. Their traffic ran through tunnels that used their own cores, and their speeds differ by up to two times, also from
run to run.

## Measured

| Phase | 48 shards: seconds | Write p99, ms | Against idle | Slowest, ms | 12 shards: seconds | p99, ms | Against idle | Slowest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Idle | 25 | 21.1 | | 97 | 25 | 11.1 | | 27 |
| First branch | 157 | 26.6 | 1.26 | 807 | 85 | 11.3 | 1.02 | 69 |
| 24 more branches, with their edits | 239 | 25.5 | 1.21 | 700 | 107 | 10.8 | 0.97 | 27 |
| 25 branches live | 25 | 25.5 | 1.21 | 175 | 25 | 10.2 | 0.92 | 20 |
| Alter | 189 | 24.7 | 1.17 | 252 | 87 | 10.4 | 0.94 | 31 |
| Merge: build and verify | 426 | 46.9 | 2.22 | 2,327 | 69 | 12.1 | 1.09 | 52 |
| Swap | 0.79 | 70.7 | 3.35 | 251 | 0.37 | 35.6 | 3.21 | 67 |
| The 10 s after | 10 | 39.4 | 1.87 | 319 | 11 | 11.9 | 1.08 | 25 |

![Write latency through the cycle at 48 shards](../docs/images/scale-48-shards.svg)

Misses are in bold.

| | Target | 48 shards | 12 shards |
| --- | --- | --- | --- |
| First branch | Under 3 minutes | 157 s | 85 s |
| A later branch | Under 2 s | At most 0.71 s | At most 0.35 s |
| Merge | Under 5 minutes | **7 min 6 s**, or 3.5M rows/s | 69 s, or 5.4M rows/s |
| The whole cycle | Under 12 minutes | **12 min 52 s** | 4 min 1 s |
| Idle p99 | Under 15 ms | **21.1 ms** | 11.1 ms |
| p99 in each phase | At most 1.25 times idle | **Not in the first branch, or from the merge on** | **Not in the swap** |
| Longest wait for the swap, with a 10 s transaction open | Under 100 ms | 28 ms on the shards. **A client's slowest write then took 251 ms.** | 9 ms on the shards, 67 ms at a client |
| Slowest write | Never over 300 ms | **Over it: 155 of 2.4 million in the first branch, 2,970 of 6.4 million in the merge, and 101 of the other 8.1 million** | 69 ms |
| Lag p99 with 25 branches | Under 1 s | 78 to 223 ms, by phase | 63 to 83 ms |
| Wrong or lost rows, read back after the faults below | None | None of 1,521,206,194 | None of 379,852,490 |

- **The merge** waits for its slowest replicas. One alone on its machine built in 29 to 168 s, and one of two in 68 to 425 s. The medians
  were 53 and 141 s.
- **Most slow writes came while the host took 10 to 27% of a two-replica machine's processors.** Two such machines had under 15% idle
  through the merge. The machine that lost most during the slowest write had finished building three minutes earlier. The logs do not say which
  shard each slow write was for, so this is a correlation. Give each production replica two cores of its own.
- **Idle p99** includes the transactions on two accounts, which take seven round trips.

At 48 shards, one copy of the mirror took 90 GB, and the same with 13 more branches that rewrite nothing. With all 24 it took 178 GB.

## At the peak

In a run of 48 shards at `1f47bb2`, with no branch, 36 more gateways and generators on the branch machines raised the load to 35,000 writes/s for
150 s. No request failed, and every row was right. Over 95 s, once they were warm, 35,015 writes/s completed with a p50 of 5.6 ms, a p99 of 73 ms
and a slowest write of 2.6 s. In the 40 s before that, p99 was 1.3 s.

## Under faults

Faults hit production leaders under the same load. The figures are each fault's slowest write in ms, timed from when it was due.

| Fault | Goal | 48 shards | 12 shards |
| --- | --- | --- | --- |
| None, in a typical second | | 70 | |
| Clean restart | 100 | **180, 132, 125** | 52, 59, 72 |
| Power loss | 1,000 | 495, 485 | |
| `kill -9` | 1,000 | At most 1,000 | 664, 391, 532 |
| Freeze for 8 s | 1,000 | | 492, 537, 356, 379 |
| Three leaders cut off for 15 s | 1,000 | At most 1,000 | |

At 12 shards the kills and freezes came during a second seed and a second merge, and no request failed. `branch verify` then found
379,806,694 rows equal to production's.

The figures for 48 shards are from a shorter run at `48c6a95`, on the same kinds of machine, with 48 million rows and no branch. No row was
wrong. At the kill and the partition a few open transactions failed with `40001`. The benchmark counts a failure as 1 s, and no write took longer.

These faults were run at full size, at `1f47bb2`:

| During | Fault | p99, ms | Slowest write, ms |
| --- | --- | --- | --- |
| Merge | A leader's machine destroyed | 43 | 958 |
| Merge | Its empty replacement, which ran `a1d0419`, catching up in 51 s | 42 | 754 |
| Swap | The catalog's leader killed between arm and decide. The second attempt swapped, 2 s after the command. | 46 | 175 |
| A seed of 249 s, with the branch machines on `a1d0419` | Slowed links, so that the copy took twice as long as the log lasts | 36 | 700 |

## Twelve shards, at `4f3657ca`

A quarter of [the reference layout](#forty-eight-shards-at-301eb0d5): 55 virtual machines, 375 million rows and 3,750 writes/s. Four cycles ran once each, in this order, on one load of data, which took 9 minutes.
No request failed, and afterwards all 380,980,259 rows were right. Misses are in bold.

| The standard cycle | Seconds | Target | Write p99, ms | Against idle | Slowest, ms | Over 300 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Idle | 25 | | **31.5** | | 109 | 0 |
| First branch | 44.9 | 45 | **42.5** | **1.35** | 152 | 0 |
| Alter | **45.1** | 30 | **37.4** | 1.19 | 174 | 0 |
| Merge | **53.6** | 45 | **47.9** | **1.52** | **360** | **10** |
| Swap | 0.9 | | **82.9** | **2.63** | 183 | 0 |
| The 10 s after | 11 | | **71.2** | **2.26** | 243 | 0 |
| Until settled | 196 | | **50.7** | **1.61** | **532** | **29** |
| **The cycle** | **145** | 120 | | | | |
| Settled, from the start | 352 | 360 | | | | |

When idle, the p99 was 21.5 ms for single rows and 58 for transfers. At 312 writes/s a leader's machine used 0.75 cores at the median, from 0.65 to 1.0, and a follower's about 0.4. All writes over 300 ms were on
one shard, whose lead had moved to a slow machine that finished its build first.

| Cycle | Branch, s | Alter | Merge and swap | In all | Settled | Slowest write, ms | Over 300 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Undoing the change, with small merges beside it | 49 | 55 | 57 | **161** | 302 | **561** | **17** |
| With 25 branches | 33 | 146 | 49 | **228** | **792** | 293 | 0 |
| Undoing it, under faults | 44 | 105 | 47 | **196** | 331 | **487** | **27** |

**25 branches** all stayed live through the merge, with a lag p99 of 93 to 197 ms. Making the other 24 took 135 s, which counts only in *settled*. One of them rewrites the large table too,
and the alter shared its machines with the other replicas' builds of that.

| Small merge | Seconds | Write p99, ms | Slowest write, ms |
| --- | --- | --- | --- |
| Add a column, beside the large merge | 34 | **82** | **561** |
| Add an index, likewise | 6.6 | **32** | 75 |
| Change a type, likewise | 7.3 | **51** | 167 |
| Add a column to the large table, after its merge | 6.0 | **47** | 108 |
| Revert that | 1.4 | **49** | 159 |

The first swapped in production after 7 s. For the rest, `merge apply` waited for the branch cluster, which was still filling in its first copy.

| Fault | What happened | Slowest write, ms |
| --- | --- | --- |
| A leader loses two thirds of its processors for four minutes | It was replaced in 3.2 s | **487** |
| Two branch machines lose their disks as the alter begins, each with a shard's only whole copy | Other replicas copied those shards, and the alter took about a minute longer | 129 |

**No cycle ran at the peak.** Its share of 8,750 writes/s ran for 45 s, while the last cycle settled. The cluster completed 8,675 a second, but with a p99 of **1.0 s**. Most slow writes came in the first 16 s after the rate jumped.

## Twelve shards, at `a8082264`

A quarter of [the layout below](#forty-eight-shards-at-301eb0d5): 55 virtual machines and 375 million rows. The standard cycle ran once at 3,750 writes/s, and once at these shards' share of the peak.
No request failed, and afterwards all 380,084,335 rows were right. Misses are in bold.

| Phase | 3,750 writes/s: seconds | Write p99, ms | Slowest | Over 300 ms | 8,750 writes/s: seconds | Write p99, ms | Slowest | Over 300 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Idle | 60 | 53 | 194 | 0 | 60 | **45** | 250 | 0 |
| First branch | 33.6 | 44 | 136 | 0 | 43.8 | **631** | **1,229** | **25,420** |
| Alter | 37.2 | 43 | 151 | 0 | 32.5 | 55 | 297 | 0 |
| Merge | 40.8 | 52 | 295 | 0 | 48.6 | **2,720** | **3,523** | **130,075 of 426,111** |
| Swap | 0.5 | 66 | 139 | 0 | 0.9 | **119** | 281 | 0 |
| The 10 s after | 11 | 41 | 146 | 0 | 11 | **62** | 207 | 0 |
| Until settled | 121 | 41 | 154 | 0 | 95 | **59** | **436** | **77** |
| The cycle; its target | **112**; 80 | | | | **126**; 120 | | | |
| Settled, from the start; its target | **244**; 180 | | | | 231 | | | |

The hosts matter. On other machines, [four trial cycles at the peak](twelve-shards-with-workers.md) held no write for a second, and each still held some for over 300 ms.
[Earlier code](runs-at-scale-before.md#twelve-shards-at-4f3657ca) also ran with 25 branches and under faults.

## Forty-eight shards, at `301eb0d5`

One run of the [standard cycle](../docs/benchmarks.md) at `301eb0d5`, and then the other cycles below on the same rows. The load was 15,000 writes/s on Zipf keys, of which 5% are transfers between two accounts, and a point
read for every four writes. Loading took 12 minutes. Each shard kept 512 MB of log, and all else was at its default. That commit acknowledged a transfer after one Raft round. Later ones take two, so their transfers are slower than here.

| Machines | Each has |
| --- | --- |
| 144 | One production replica |
| 48 | Three branch replicas |
| 24 | A gateway and a load generator. Three also hold the catalog |
| 1 | The cycle and a branch gateway |

They were virtual, with 2 cores and 8 GB, but for the last, which had twice that. They were about 3 ms apart, and their traffic ran through tunnels that use their own cores. Their speeds differ by
two times or more, and their hosts took up to half of some. Release 0.1 ran once on the same layout on another day, with 25 branches live through its alter and merge, where this run had one.

### The standard cycle

| Phase | Seconds | Target | In 0.1 | Write p99, ms | Against idle | In 0.1, ms | Slowest, ms | Over 300 ms | In 0.1 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Idle | 25 | | | 24.5 | | 54.8 | 91 | 0 | 5 |
| First branch | **53** | 45 | 152 | 24.7 | 1.01 | 52.5 | 140 | 0 | 24 |
| Alter | **102** | 30 | 160 | 20.2 | 0.83 | 57.3 | **410** | **1** | 441 |
| Merge | **137** | 45 | 410 | 24.2 | 0.99 | 79.9 | **365** | **3** | 5,482 |
| Swap | 0.5 | | 1.4 | **150** | **6.1** | 130 | 237 | 0 | 8 |
| The 10 s after | 10 | | | **33.3** | **1.36** | 101 | **358** | **3** | 24 |
| The next 203 s | | | | 27.5 | 1.13 | | **438** | **41** | |
| **The cycle** | **292** | 120 | 724 | | | | | | |
| Settled, from the start | **Over 506** | 360 | | | | | | | |

Misses are in bold. The p99 may be 1.25 times idle and 30 ms, and no write may take over 300 ms. When idle, the p99 was 21 ms for single rows and 39 for transfers. The swap held no write over 33 ms on the shards,
and no request failed. We stopped waiting for one machine to settle, so the phases' bounds come from the logs, to within a second.

![Write latency through the cycle](forty-eight-shards.svg)

**Each phase waited for one to four shards.**

| Phase | The rest | The last |
| --- | --- | --- |
| Branch and alter | 44 shards had built after 36 s | Two branch leaders lost an election as the copy began, so two machines served two shards each. Both also took in a snapshot beside their builds |
| Merge | 47 shards were ready after 51 s | The hosts took 30 to 48% of two of that shard's three machines |
| Settling | All but 14 machines after 395 s, and all but two after 468 | The worse of those two machines |

Most of the slow writes came after the swap, on three leaders. The one that we looked at was compacting. [The journal](full-size.md) has the causes, and what has changed since.

### Under faults

A second cycle undid the change under the same load, while these faults came. It took 257 s, and no request failed.

| Fault | During | Slowest write, ms |
| --- | --- | --- |
| A leader loses two thirds of its processors. It was replaced in 3.7 s | Branch | 137 |
| Two leaders die without closing their connections, and restart. Their unsynced writes were not dropped | Branch | 469 |
| A branch machine that serves a shard loses its disk. A peer had just got its copy, so this was not the only one | Alter | 89 |
| Three leaders are cut off for 15 s | Alter | 844 |
| A follower's machine is destroyed and replaced | Alter, merge | 197 |
| The catalog's leader dies between arm and decide. The second attempt swapped, after 12 s | Swap | 252, and 786 through a gateway that shares a machine with a catalog node |
| Not planned: one load machine loses packets | Branch | 1,909 |

### At the peak

**The peak of 35,000 writes/s is missed.** The cluster completed 20,000 to 25,000 a second, and fell behind before any branch existed. One leader after another ran out of processor, and connections queued behind that
shard. After four minutes the slowest write had waited 140 s, and some failed with `57P03`. The branch had its copies after 108 s, but could not start until the rate was lowered, since it needs every shard to answer within 100 ms.

### Small merges beside the large one

These ran at 15,000 writes/s again. The first three were on tables of 1.5 million rows, while the large table was rebuilt. Each time is from `branch create` until `merge apply` returned.

| Change | Seconds | Write p99, ms | Slowest write, ms |
| --- | --- | --- | --- |
| Add a column | 5.4 | **51** | 235 |
| Add an index | 6.8 | **44** | **328** |
| Change a type | 8.5 | **39** | 133 |
| Add a column to the table of 1.5 billion rows, after its merge | 4.2 | **30.2** | 99 |
| Revert that, with `merge revert` alone | 0.95 | 28 | 69 |

After all of the above, every one of the 1,522,282,804 rows was read back and found right.
The cycle with 25 branches was not run at this size.

## The figures of 0.4.0

The manual gave these until 0.6.0. [The run's own entry](full-size-with-workers.md) has the causes.

This is one run of 0.4.0, before its last fixes. The load was on Zipf keys: 5% of the writes are transfers between two accounts, and there is a point read for every four writes.
Loading took 8 minutes. Each shard kept 512 MB of log, and all else was at its default.

| Machines | Each has |
| --- | --- |
| 144 | One production replica |
| 48 | Three branch replicas |
| 24 | A gateway and a load generator. Three also hold the catalog |
| 1 | The cycle and a branch gateway |

They were virtual, with 2 cores and 8 GB, but for the last, which had twice that. They were 2 ms or more apart, and their traffic ran through tunnels that use their own cores. Their speeds can differ by
two times. Their hosts took 5% of a usual machine's time, and up to half of some for a while.

The [standard cycle](../docs/benchmarks.md) ran at 15,000 writes/s. A second cycle then undid the change at the peak of 35,000, with a new first copy. No request failed in either. Misses are in bold.

| Phase | 15,000 writes/s: seconds | Write p99, ms | Slowest | Over 300 ms | 35,000 writes/s: seconds | Write p99, ms | Slowest | Over 300 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Idle | 30 | **48** | **344** | **2** | 30 | **59** | **348** | **11** |
| First branch | 57.5 | 49 | **328** | **2** | 67.8 | 70 | **1,155** | **1,105** |
| Alter | 47.2 | 47 | 206 | 0 | 54.1 | **74** | **594** | **227** |
| Merge | 39.8 | 48 | **487** | **55** | 36.0 | **76** | **721** | **1,043** |
| Swap | 0.6 | **61** | 133 | 0 | 1.0 | **104** | **348** | **10** |
| The 10 s after | 11 | 58 | **848** | **166** | 11 | **371** | **1,163** | **4,536** |
| Settling | 106 | 52 | **844** | **190** | The first 21 | **202** | **1,802** | **3,908** |
| The cycle; its target | **145**; 80 | | | | **159**; 120 | | | |
| Settled, from the start; its target | **262**; 180 | | | | Not awaited | | | |
| A small table's first answer; its target | **8.4**; 5 | | | | 4.0 | | | |

So 415 of 4.4 million writes took over 300 ms, and at the peak 10,840 of 7.7 million. The p99 may be 30 ms when idle, and 1.25 times the idle one in each phase.
The swap itself held no write on the shards for over 30 ms, or 53 at the peak.

Each phase waits for its slowest shard: 97% of the copy was there after 39 s, and 98% of the merge was built after 26. Most of the worst stalls came on machines whose hosts were taking a quarter to a half of their time.
[The journal](full-size-with-workers.md) has the causes.

### Under faults

After the second cycle, and still at the peak, two leaders died without closing their connections, and a follower's machine was destroyed. Each shard had a new leader in under 0.5 s, but writes waited for up to **1.4 s** in [its backlog](backlog-at-failover.md).
That build started all the held writes at once. The release takes them a few at a time, which has not been measured at this size.
Five transfers failed with `40001`. The leaders' unsynced writes were not dropped.

Then every one of the 1,519,230,852 rows was read back and found right.

### On twelve shards

A backup, faults during a cycle, and a whole cycle with 25 branches have run only at a quarter of that size: once, with 375 million rows and 3,750 writes/s, on machines of the same kind.

| What ran | Result |
| --- | --- |
| The cycle with 25 branches | **138 s**, and 171 more to make the other 24. All stayed live. Their lag's p99 was about 100 ms until the swap, and [**30 s** after it](../docs/known-issues.md) |
| The next cycle, with one machine lost, beside a backup's first base, three crashes and a partition | **117 s** |
| Three leaders of production destroyed, cut off or killed | Writes waited for up to **655 ms** |
| The lost machine | Its replica was rebuilt in 66 s, after the wait of ten minutes |
| The first base, of about 26 GB, to a slow SeaweedFS on four machines | 599 s. The backup then stayed about 3 s behind, and 6 s when the catalog's leader died |
| Restoring it into a new cluster with three replicas | 130 s. The counts and sums of the load's eleven tables matched |

No write failed, and before the restore every row was read back and found right. [The journal](full-size-with-workers.md#what-it-left-open-on-twelve-shards) has each fault.
