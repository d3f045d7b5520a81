# The cycle on twelve shards, after the second changes of 0.6.0

## The question

[The last run at full size](full-size-after-the-first-changes.md) named six causes. Do their fixes hold on cold, slow machines? A quarter of the layout answers that for a quarter of the cost: twelve shards of the full size, on 55 machines.
It does not give the slowest of 48, so it proves no target.

## The run

One run of `dea2f427`, with `scripts/scale` and its `table`. **These hosts were quicker:** 79 MB/s of zlib against 57, and 441 MB/s into a branch machine against 275. So compare each run with its own limit.
All 380,572,039 rows were right after two cycles and [six faults](faults-at-the-peak.md).

**The cycle took 69.5 s, or 3.5 times its limit. The last one took 5.3 times.** The changes ran together, so this run gives none of them a gain of its own.

| seconds, at 312 writes a second a shard | took | limit | half of the shards | 90% | the last | long tail | half, in the last run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| branch | 26.2 | 4.3 | 13.5 | 18.0 | 26.2 | 8.1 | 29.4 |
| alter | 20.8 | 6.9 | 11.2 | 15.6 | 20.5 | 5.0 | 18.7 |
| merge, by a shard's second replica | 21.9 | 8.7 | 17.7 | 20.4 | 20.6 | 0.2 | 27.1 |
| swap | 0.7 | | | | | | |
| **the cycle** | **69.5** | **19.9** | | | | 13 | |
| settled; a small table's first answer | 175; 6.8 | | | | | | |

The limits are counted as [before](full-size-after-the-first-changes.md#at-15000-writes-a-second). The alter tries every row, and writes only the index.

| mean cores of two, up to the 90% | computing | of which the worker | the compilers | sending | on disk | taken by the host | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| branch: a branch machine | 0.85 | 0 | 0.28 | 0.50 | 0.02 | 0.27 | 0.36 |
| branch: a follower, which may lend | 0.31 | 0 | 0.03 | 0.22 | 0.03 | 0.28 | 1.17, for the receiver |
| alter: a branch machine | 1.36 | 0.79 | 0.13 | 0.21 | 0.02 | 0.10 | 0.30 |
| merge: a follower | 1.25 | 1.03 | 0.02 | 0.11 | 0.06 | 0.10 | 0.48 |
| merge: a leader | 1.40 | 0.96 | 0.04 | 0.22 | 0.04 | 0.05 | 0.28 |

The means include the time after a machine's own work was done, which is most of its waiting.

| writes, ms | typical | one row, p99 | transfers, p99 | slowest | over 300 ms | at the peak: one row, p99 | the null write's | slowest | over 300 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| idle | 9.3 | 42 | 130 | 252 | 0 | 58 | 33 | 283 | 0 |
| branch | 7.6 | 32 | 101 | 208 | 0 | 42 | 27 | 309 | 3 |
| alter | 7.9 | 41 | 116 | 274 | 0 | **164** | 27 | 408 | 60 |
| merge | 9.3 | **70** | 174 | 475 | 23 | 52 | 24 | 226 | 0 |
| swap | 9.4 | **94** | 165 | 173 | 0 | **97** | 21 | 236 | 0 |
| the 10 s after | 9.9 | 52 | 152 | 254 | 0 | 69 | 19 | 391 | 13 |
| settling | 7.8 | 50 | 139 | 496 | 26 | **696** | 30 | 1,925 | 15,215 |

None failed. At the peak of 730 writes a second a shard, the undoing took 31.4 + 22.3 + 20.0 + 0.9 = **74.6 s**, against a limit of 22.5, and was settled after 199 s. Its eleven handovers for a late build made no write of the merge late.
A leader's process took 0.52 cores at that rate, or 570 µs an operation. Scaled by these hosts' speed, that is no gain.

## Why the last were last, and what stands in the way

| Finding | Evidence | What would help |
| --- | --- | --- |
| **One branch machine in twelve is halved by its host, and is the tail** | The last copies took 26 and 31 s where hosts took 0.76 and 0.93 cores, and the second last 18. The last alters had 0.39 and 0.73 taken | A follower now copies beside such a leader, and lost both times in the first cycle. In the case that was traced, its one shared lender gave 80 MB/s, and the halved leader took 100. It would need both lenders. Nothing repeats a slow alter |
| **Nearly all late writes came through one gateway's machine, while its host took half to three quarters of it** | 15,131 of the 15,291 at the peak came in 15 s in which the host took 0.8 to 1.5 cores. The 58 of the alter came through another, at 0.9 | More gateways. Each shares two cores with its load generator, and needs 1.1 at the peak |
| **A receiver still compiles** | 0.28 cores in the first copy, after a rehearsal, and 0.13 in the second | Not traced |
| **The first answer waits for the last shard's checkpoint** | 4.5 of its 6.8 s, on two lenders whose hosts had halved them, and whose flush then ran at the budget's floor | Let that flush go first |
| **A build is bound by its processors** | The worker has 1.4 cores while it runs, and a row's profile is flat | A layout by columns |
