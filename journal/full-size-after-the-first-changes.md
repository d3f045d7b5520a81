# The cycle at full size, after the first changes of 0.6.0

## The questions

A rehearsal on 16 machines, with three shards of the full size, asks two things. Do the measuring scripts work across machines? And what do a merge's first 4 s and its swap's 2 s wait for, on cold machines of two cores that are 3 ms apart?

The run on the reference layout then asks what one machine cannot answer. What does the slowest of 48 shards now wait for in each phase? Do writes keep their limits at 35,000 a second, now that a handover is cheap? Where does the cluster give way?

## The rehearsal

It ran `eb0380bd`, which has the cheap handover and the two lenders, and neither the new builder nor branches without copies. Each row is one run. The rows were not checked.

| Seconds | Branch | Alter | Merge | Swap | Writes over 300 ms |
| --- | --- | --- | --- | --- | --- |
| Cold, at 312 writes a second a shard. By our mistake, a bulk load still ran for the first 40 s | 112 | 98 | 37 | 0.5 | Not known |
| The undoing, with cold branch nodes | 35 | 55 | 37 | 0.4 | 10 of 260,000 |
| The standard change, warm, at the peak's 730 | 43 | 57 | 48 | 1.0 | 20 |

- **The scripts work across machines.** Their limit for the copy is too high once a revert keeps an old table, since the seed's size then counts that too.
- **A merge's first 4 s** are 1.2 s of three commands on a cold catalog, and a flush of 0.5 to 3.5 s. [That flush, and the copy's tail,](the-join-and-the-flush.md) were mended. The swap took under a second.
- **A warm receiver takes 230 to 245 MB/s** from two lenders, and a cold one 70 to 180, with a fifth of its machine in the compilers. Half of a copy's processor time is the tunnel's.
- **One disk in nine bound a build,** and a loan before it: its machine waited for it for up to 1.5 cores.
- **A seventh of a leader's time went into stack traces,** since RocksDB's lookup throws when it may not leave the cache. No run on one machine had a table so much larger than the cache.
- After a mix of two lenders, one follower of each shard copies the whole table from production again. That falls into the merge, and on a replica that is building.

A second rehearsal, of `863e96ab` with half the rows at the peak's rate, took 25 + 11 + 22 + 1 s, with every row right. Its flushes took 0.2 to 0.6 s.
Two of its three tables **could not be mixed**, since a file with unnumbered entries lay on others. Both lenders then sent nearly all, and those copies took 20 and 24 s against 16. That did not happen at full size.

## The run

One run of `ab64b90e` on [the reference layout](where-the-time-goes-in-0.5.0.md), with `scripts/scale` and its `table`. The machines were as quick as 0.5.0's: 57 MB/s of zlib in the median, and 275 MB/s into a branch machine.
Followers still [filled from production](filling-from-the-leader.md). No fault, backup or crowd of branches ran.

**The cycle took 155 s, against 202 for 0.5.0, a target of 60 and a limit of 29. Of that, 50 s are long tails.** All 1,522,715,000 rows were right after two cycles and an overload.
The alter of 0.5.0 also wrote every row. This one tries every row, and writes only the index.

### At 15,000 writes a second

| seconds | 0.5.0 | took | limit | half of the shards | 90% | the last | long tail |
| --- | --- | --- | --- | --- | --- | --- | --- |
| branch | 80.5 | 64.5 | 6.8 | 29.4 | 40.7 | 64.7 | 24 |
| alter | 67.4 | 40.5 | 10.4* | 18.7 | 28.8 | 40.3 | 12 |
| merge, by a shard's second replica | 52.1 | 48.4 | 12.1 | 27.1 | 33.8 | 48.3 | 15 |
| swap | 2.0 | 1.2 | | | | | |
| **the cycle** | 202 | **155** | **29** | | | | 50 |
| settled; a small table's first answer | 300; 9.6 | **383**; 9.1 | | | | | |

The copy's limit is its bytes over the link's speed. A build's is 0.62 µs a row over the cores that the load leaves. \* That is for writing every row, and an index alone needs about 6.

| mean cores of two, up to the 90% | computing | of which the worker | the compilers | sending | on disk | taken by the host | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| branch: a branch machine | 0.99 | 0 | 0.20 | 0.49 | 0.01 | 0.20 | 0.30, mostly once its own copy was done |
| branch: a follower, which may lend | 0.34 | 0 | 0.02 | 0.24 | 0.03 | 0.13 | 1.27, for the receiver |
| alter: a branch machine | 1.38 | 0.72 | 0.13 | 0.30 | 0.02 | 0.16 | 0.13 |
| merge: a follower | 1.21 | 0.94 | 0.02 | 0.17 | 0.05 | 0.08 | 0.49, mostly once it had built |
| merge: a leader | 1.31 | 0.83 | 0.03 | 0.32 | 0.03 | 0.11 | 0.22 |

| writes, ms | typical | one row, p99 | the null write's p99 | transfers, p99 | slowest | over 300 ms | in 0.5.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| idle | 8.6 | 34 | 33 | 109 | 279 | 0 | 11 |
| branch | 8.9 | 34 | 25 | 108 | 440 | 29 | 98 |
| alter | 8.8 | 36 | 27 | 112 | 354 | 2 | 421 |
| merge | 9.5 | **48** | 26 | 156 | 827 | 329 | 581 |
| swap | 11.2 | **125** | 26 | 256 | 471 | 8 | 139 |
| the 10 s after | 10.5 | **58** | 29 | 174 | 313 | 4 | 595 |
| settling | 9.0 | 37 | 21 | 115 | 516 | 92 | 1,695 |

None failed, and no null write took over 300 ms. Most of the late ones followed a handover: 37 leads moved for a late build, and one such move made 188 of the merge's 329.

### At the peak

The second cycle undid the change, in 48 + 59 + 84 + 1 = **193 s** (262 in 0.5.0; the target is 80). Of its 11.4 million writes, **121,000 took over 300 ms** (1.8 million), the slowest 2.3 s (43), and 187 failed (5,309).
The 30 idle seconds before it were as bad: 33,000 late, and 864 failed. The errors that were kept are `53000`, from shards 42 and 15.

- **Most came through one gateway's machine,** whose host took 0.32 cores: 58% of the late writes. Two more such machines had 19%. Of all, 85% mostly queued for one of their generator's 64 connections.
- **The merge waited 53 s for one handover.** Both followers of shard 42 had built after 31 s. Its leader was starved, and its worker had 0.2 to 0.4 cores, yet the lead moved only as its own build ended.
  That is not traced. We suspect that the reason must hold at every tick for 3 s or more, and that one tick at which a follower looks slower starts it again.
- The undoing's alter makes two passes, since narrowing a column first checks every row.

| writes a second offered, for 22 s each | 35,000 | 50,000 | 65,000 | 80,000 |
| --- | --- | --- | --- | --- |
| served | 35,200 | 50,000 | 55,800 | 55,300 |
| in 0.5.0 | 35,200 | 46,800 | 45,800 | 44,700 |
| p99, ms | 71 | 3,490 | 7,600 | 16,000 |

With 65,000 offered, gateways' machines had 0.32 cores idle and leaders' 0.57, and the worst stalls were all queues for a connection. So the generators' 1,536 connections may bind first. That was not separated.

| cores at 35,000, with no cycle | our process | in 0.5.0 | sending |
| --- | --- | --- | --- |
| a leader | **0.66**, or 720 µs an operation | 0.55 | 0.46 |
| a follower | 0.17 | 0.16 | 0.16 |
| a gateway, without the generator | 0.45, or 250 µs | 0.56 | 0.60 |

**A leader has become a fifth dearer,** on other hosts. The [flags that keep a new leader's code](compiling-without-guesses.md) explain about half of that. The rest is not traced.

### Why the last were last, and what to do next

| Finding | Evidence | What would help |
| --- | --- | --- |
| **A branch shard stays on a machine that its host has halved** | The three last copies, at 61 to 65 s, ran where hosts took 0.8 cores. The fourth last ended at 41 s. The same three were among the five last alters | Move or repeat a straggler's work on another replica. No rule does so while its peers have copied less |
| **A cold receiver is bound by its processors** | The median copy ran at 80 to 90 MB/s with the machine full, and at 150 to 190 in its last seconds. Its network thread took 0.5 to 0.6 cores and then 0.25, and the compilers 0.2 to 0.5 | Have that code compiled before the first seed. Receive without gathering and copying each frame |
| **The seam and the join take 5 to 7 s after the last byte** in the median, and 15 to 19 on those three machines | On one machine, one thread took 0.9 cores for 4 s before the loop had any work. That is probably the seam's compaction | Narrow the seam, or merge it while files still come |
| **The alter's worker has 0.7 cores** | Fills of other shards took 20 MB/s in and 15 out meanwhile. Each of the three statements also took 1.1 to 1.7 s | Put fills off while a build is awaited. Trace a statement on 48 shards |
| **The merge's tail is shards with a slow follower, which wait for their leader's build** | The three last had 0.8 to 0.9 cores for their worker, beside a leader's load. Request, approval and apply took 2.5 s | A cheaper row, since LZ4 and digests are [half of it](generated-builds.md). An earlier handover, once that is free |
| **Settling ended 95 s after the last build** | Meanwhile branch leaders changed again and again, for slowness and then for balance. That this is the cause is not shown | Trace it |
