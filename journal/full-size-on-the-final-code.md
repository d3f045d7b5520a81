# The cycle at full size, on the final code of 0.6.0

## The questions

A rehearsal with six shards of the full size asks whether the parts that this release has never run across machines work at all: 25 branches, a backup, and a zone lost during a merge.

The run on the reference layout then asks which targets the release meets, when every phase waits for the slowest of 48 shards. Where does the cluster give way, and do more gateways move that point?

## The rehearsal

It ran `667287ec` once, at 312 writes a second a shard. All 190,122,878 rows were right afterwards.

| What ran | Result |
| --- | --- |
| The standard cycle with 25 branches | 16.2 + 20.6 + 26.0 + 0.4 = 63.2 s, and 357 s more to make and rewrite the other 24. Their lag's p99 stayed under 190 ms |
| The undoing, with a third of both clusters' machines and of the catalog cut off for 76 s from the merge's fifth second | The merge ended on the other two zones, after 41 s. The cut held 81 writes for over 300 ms, the slowest for 481. None failed, and the return held none |
| A leader's disk cut to 60 operations a second, at 730 writes a second a shard | The lead moved after 0.3 s. 224 writes took over 300 ms, the slowest 756. In 0.5.0 it was 5.5 s |
| A backup's base of 4.5 GB a shard | 285 s, or 16 MB/s on the slowest shard |

- **Branch followers fall behind a run of rewrites, and then fetch whole snapshots.** Each of 24 branches tried every row of the large table, in turn. A follower repeats each trial, though it writes nothing, and once it is some builds behind, a snapshot is the cheaper way.
  The six machines asked for 22, of 1.9 GB each. A leader that shared its machine with that work took 22 to 67 s for a switch, where the first ones took about 15. They caught up once the run ended. Followers that take a trial's result from their leader would end this, and were not built.
- **One SeaweedFS cluster was no use as the store.** Its master spun on both of its cores from its start, in `KeepConnected`, and a put of 2 MB took 2 s. That probably explains [the slow base of 0.4.0](full-size-with-workers.md#a-backup-faults-and-a-lost-machine) too.
  So both runs use a plain stand-in for S3, which syncs each object as a file on one of several machines. A put takes 60 ms there.

## The run

One run of `d269df31` on [the reference layout](where-the-time-goes-in-0.5.0.md), with `scripts/scale` and its `table`. Later commits changed masks, seed rows, reverts, reports, a rehearsal's warning and builds of very long keys, and were not run at this size.
The machines were as quick as 0.5.0's: 56.5 MB/s of zlib in the median, and 249 MB/s into a branch machine. Another 24 gateways, on machines of their own, had no clients until the last overload.

**The cycle took 123 s, against 202 for 0.5.0, a target of 60 and a limit of 30. Of that, 35 s are long tails.** The alter of 0.5.0 also wrote every row. This one tries every row, and writes only the index.
The changes ran together, so this run gives none of them a gain of its own.

### At 15,000 writes a second

| seconds | 0.5.0 | [first changes](full-size-after-the-first-changes.md) | took | limit | half of the shards | 90% | the last | long tail |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| branch | 80.5 | 64.5 | 50.6 | 7.5 | 21.1 | 25.0 | 50.3 | 25.3 |
| alter | 67.4 | 40.5 | 31.2 | 10.9* | 16.7 | 22.4 | 30.6 | 8.1 |
| merge, by a shard's second replica | 52.1 | 48.4 | 40.5 | 12.0 | 28.0 | 38.9 | 40.4 | 1.6 |
| swap | 2.0 | 1.2 | 0.7 | | | | | |
| **the cycle** | 202 | 155 | **123** | **30** | 66 | 87 | | 35 |
| settled; a small table's first answer | 300; 9.6 | 383; 9.1 | 317; 6.6 | | | | | |

The copy's limit is its bytes over the link's speed. A build's is 0.62 µs a row over the cores that the load leaves. \* That is for writing every row, and an index alone needs about 6.

| mean cores of two, up to the 90% | computing | of which the worker | the compilers | sending | on disk | taken by the host | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| branch: a branch machine | 0.84 | 0 | 0.24 | 0.67 | 0.03 | 0.19 | 0.27, mostly once its own copy was done |
| branch: a follower, which may lend | 0.35 | 0 | 0.02 | 0.28 | 0.05 | 0.11 | 1.22, for the receiver |
| alter: a branch machine | 1.34 | 0.80 | 0.13 | 0.26 | 0.04 | 0.08 | 0.28 |
| merge: a follower | 1.08 | 0.83 | 0.02 | 0.19 | 0.07 | 0.08 | 0.58, mostly once it had built |
| merge: a leader | 1.21 | 0.79 | 0.03 | 0.31 | 0.04 | 0.08 | 0.36 |

| writes, ms | typical | one row, p99 | the null write's p99 | transfers, p99 | slowest | over 300 ms | in 0.5.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| idle | 9.0 | 44 | 29 | 138 | 352 | 4 | 11 |
| branch | 9.0 | 34 | 32 | 110 | 363 | 6 | 98 |
| alter | 8.6 | 31 | 25 | 102 | 322 | 2 | 421 |
| merge | 8.9 | 39 | 24 | 124 | 561 | 70 | 581 |
| swap | 9.0 | **112** | 21 | 162 | 216 | 0 | 139 |
| the 10 s after | 9.0 | 44 | 21 | 137 | 395 | 3 | 595 |
| settling | 9.0 | 36 | 23 | 118 | 475 | 69 | 1,695 |

So 154 of 5.2 million writes were late, and none failed. One handover made 69 of the merge's 70, and most of those while settling followed one too.

### At the peak

The second cycle undid the change, in 37.9 + 40.4 + 41.4 + 3.9 = **124 s**, against a limit of 33, 262 for 0.5.0 and a target of 80. It was settled after 313 s, and first answered after 14.
**Of its 12 million writes, 850,000 took over 300 ms, the slowest 19.5 s, and 957 failed.** That is half of 0.5.0's count, and seven times that of the run after the first changes. It includes 50,000 in the 30 idle seconds before the cycle.

| The cause of late writes | Evidence |
| --- | --- |
| **A gateway's machine is full, and its clients queue** | 97% of the late writes had waited for one of their generator's 64 connections, and took under 300 ms themselves. Two of the 24 machines had 52%, in 150 s each during which their hosts took 0.5 and 0.8 cores. A usual one had 0.54 cores idle |
| **A new leader on a slow machine cannot carry the peak for its first seconds** | Of 48 handovers for a late build, 10 held a write for over 300 ms and 3 for over a second. So did 19 and 5 of the 46 for slowness. In the three that we traced, the successor's machine was full for up to 8 s: 0.3 to 0.4 cores in the loop, 0.2 in the compilers, 0.3 in other threads, which include those that fetch rows, and 0.25 taken by the host |
| **One slow shard takes every connection** | Each of those three reached all 24 generators within a second. The failures came in the three seconds in which one such leader, with 800 requests waiting, refused new work |

So [a handover is free](leading-in-a-merge.md#at-60-of-a-shards-capacity) on a quiet, quick machine, and not yet on these.

### Why the last were last

| Finding | Evidence | What would help |
| --- | --- | --- |
| **A copy loses much of its work when its leader loses the lead for a moment** | The last shard's leader lost an election after 30 s, and had the lead back 0.4 s later. It then took a new checkpoint from its second lender, and in all 3.3 GB for a seed of 1.9. It ended at 50 s, and the second last at 34. Why it was deposed is not traced | Keep the second lender's files until another leader has used them or has ended |
| **Slow machines are last in both branch phases** | Those same two machines were the last two of all four copies and alters. Their zlib ran at 49 MB/s, their hosts took 0.3 cores, and both fetched another shard's snapshot beside their own first copy. A follower that copied beside one of them ended 3 s after it | Move a shard off such a machine between phases |
| **A receiver is bound by its processors** | The median copy took 21 s with a full machine, a third of it in the tunnel and the kernel, and an eighth in the compilers | Fewer bytes, by a layout in columns |
| **A build is bound by its processors** | The last five had 0.8 cores for their worker, beside a leader's load. The median shard took 28 s | The same |
| **Settling takes 183 s more, since followers are filled twice** | The 96 followers fetched 152 snapshots. One that is filled during the alter or the merge is then two builds behind, and fetches another. The last came 4 s before the end | Fill a follower only once its leader has no build under way, or send it just the new trees |

### Where it gives way

| writes a second offered, for 22 s each | 35,000 | 50,000 | 65,000 | 80,000 |
| --- | --- | --- | --- | --- |
| served | 34,850 | 48,500 | **54,000** | 53,900 |
| in 0.5.0 | 35,200 | 46,800 | 45,800 | 44,700 |
| typical, ms | 16 | 41 | 1,700 | 7,500 |
| idle cores of a usual gateway's machine | 0.54 | 0.34 | 0.31 | 0.33 |

The usual leader still had 0.7 cores idle, so the gateways' machines seem to bind first.

**Whether more gateways reach 70,000 is not known.** At the end the load began again with 48 gateways and twice the connections, but we raised the rate too soon. Six of the 24 generators were still reading their rows, and never wrote.
The other 18 served 46,000 a second beside those scans, which is 14% more each than before. Their own machines were again the fullest. Those writes were not checked.

### With 25 branches

The standard cycle ran again at 15,000 a second, and took 31.8 + 40.2 + 34.4 + 0.7 = 107 s. Its branch nodes were warm, and no copy was interrupted. Between its first two phases, 24 more branches each rewrote the large table, which took 718 s.

- The branch cluster's disks held 108.5 GB with one branch, and 109.1 with all. Each later branch answered within 960 ms, and after the merge the feed took at least 22,600 changed rows a second.
- **Lag's p99 was 118 to 222 ms through the swap, and 29 s while settling.** It reached 35 s, and ended 47 s after the swap. The merged branch's own switch waited 35 s for a build in the same time. So we think that a mirror which is slower than production still holds its shard's branches. The rehearsal's six machines did not show it.
- 45,000 of 16 million writes were late, and two failed. Of those, 87% came through one gateway's machine, whose host took 1.1 cores for five minutes.

### A zone lost in a merge, beside a backup

A backup began, and so did the undoing, at 15,000 a second. Five seconds into its merge, a third of production's and of the branch cluster's machines were cut off for 93 s, and a node of the catalog was frozen. No gateway was among them, and the catalog kept its leader.

- The cycle took 46.6 + 39.3 + 102.7 + 0.9 = 190 s, and was settled after 516. The backup raised the write p99 of the branch and the alter to 1.5 and 2.4 times the idle one, or else the hosts did.
- **The cut held writes for up to 2.4 s, and 12 failed.** On at least ten gateways the slowest took 0.7 to 0.8 s. The worst were on shard 2, whose two remaining machines had lost 0.5 and 1.4 cores to their hosts.
- **The merge waited 28 s more for that shard than for any other.** It needs two replicas, and the leader's worker had 0.2 cores. It ended just as the zone returned, so this run does not show a swap without the zone. The rehearsal does.
- The return held 272 writes for over 300 ms, the slowest for 745.
- The first base took 545 s, and the backup then stayed about a second behind. It was not restored.
- The merge's first forecast was "40 h 0 min left".

### The rows

After four cycles, the first overload and the lost zone, every one of the 1.53 billion rows was read back and found right. The errors that the generators kept were `53000` from that one leader, and `40001` for transactions that a shard had lost.
