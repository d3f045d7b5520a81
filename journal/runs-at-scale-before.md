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

A quarter of [the reference layout](../docs/scale.md#forty-eight-shards-at-301eb0d5): 55 virtual machines, 375 million rows and 3,750 writes/s. Four cycles ran once each, in this order, on one load of data, which took 9 minutes.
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
