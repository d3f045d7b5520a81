# Where the time goes: 0.5.0 at full size

One independent, model-run measurement of `5abb4dd7`, on 2027-01-10. It was made to answer three questions that one machine cannot: what the slowest of 48 shards waits for, how much of the writes' tail
the machines alone would cause, and where the cluster gives way.

**The cycle took 202 s, where these machines allow about 30. At the customer's peak the cluster fell seconds behind after the merge moved its leaders.** All 1,525,105,852 rows were right after two cycles, an overload and four faults.

**The reference layout:** 48 shards and 1.5 billion rows on 217 virtual machines of 2 cores and 8 GB. 144 hold a production replica, 48 three branch replicas, and 24 a gateway and a load generator.
One of 4 cores runs the cycle. `scripts/scale` ran with `--side-tables 10 --cross-shard 0.05`, 512 MB of log and nodes of 5GB. Traffic goes through tunnels that use the machines' own cores.
0.4.0's one run took 145 s on other hosts, so the difference says nothing about the code.

## The limit
Measured on all these machines at once, before the nodes started.

| | slowest | median | fastest |
| --- | --- | --- | --- |
| one core, zlib, MB/s | 37 | 56 | 75 |
| disk, direct writes, MB/s; a sync, ms | 1,002; 0.73 | 1,604; 0.21 | 2,458; 0.14 |
| into a branch machine, MB/s: one stream; three | 53; 213 | 172; 284 | 223; 352 |
| the receiver's processor-seconds for a GB, with three | 6.1 | 4.9 | 4.0 |

- **Branch, 7 s:** 1.87 GB at 284 MB/s. The tunnel, and TLS, writing and checking as a prototype did them, take about as long on two cores.
- **Alter, 10.5 s, and merge, 12 s:** a worker took 41.5 processor-seconds here for 31 million rows. The cheapest prototype of a builder whose files RocksDB can read takes 47% of today's, so 19.4. A branch machine has 1.85 cores for it, and a follower 1.66.
- With files as small as today's the sum is 41 s. If the branch builds only the index, it is 26.

## The cycle at 15,000 writes a second
| seconds | took | limit | half of the shards | 90% | the last | long tail |
| --- | --- | --- | --- | --- | --- | --- |
| branch | 80.5 | 7 | 37.5* | 45.7* | 80.5 | 35 |
| alter | 67.4 | 10.5 | 39.4 | 52.0 | 67.1 | 15 |
| merge, by a shard's second replica | 52.1 | 12 | 35.5 | 43.3 | 51.6 | 8 |
| swap | 2.0 | 0.1 | | | | |
| **the cycle**; settled | **202**; 300 | **30** | | | | 58 |

\* When a seed's bytes had been sent. Nothing logs a seed's end, so these are early.

| mean cores of two, up to the 90% | computing | of which the worker | sending | on disk | taken by the host | waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- |
| branch: a branch machine | 1.20 | 0.42 | 0.41 | 0.02 | 0.15 | 0.21; none from 6 to 24 s |
| branch: a lender | 0.42 | | 0.26 | 0.02 | 0.10 | 1.20, for the receiver or its budget |
| alter: a branch machine | 1.50 | 0.89 | 0.23 | 0.05 | 0.08 | 0.14; builds began after 4.1 s |
| merge: a follower | 1.24 | 0.94 | 0.17 | 0.06 | 0.07 | 0.46; builds began after 3.8 s, and early ones were done |
| merge: a leader | 1.33 | 0.89 | 0.28 | 0.04 | 0.08 | 0.26, the same |

*Sending* is all time outside Java, which is mostly the tunnel, and includes the sampler.

**So the machines were busy, much of the time with the wrong work.**
- **The first copy ran at 44 MB/s into a link of 284.** For its first 24 s the receiver also compiled (0.3 cores), rehearsed builds (up to 0.28), and warmed its worker (up to 0.9). 41 of the 48 workers were reported as starved.
  The trial changed the lender of 22 shards, mostly by comparing two speeds that the busy receiver had set. From 42 s on, followers' fills and compactions took 0.4 cores each.
- **Why the last were last.** Four of the five last lenders had over a core idle. The last line that any seed logged came at 65 s, and the 15 s after it are **not traced**. At the peak, one shard's seed came at 23 MB/s from a lender with 1.5 idle cores, and set the phase at 101 s.
- **The awaited build has the lowest priority on its machine.** It runs in the idle class, below fills, compactions and the compiler, and shares its worker with followers' builds. The five last alters had 0.8 to 1.2 cores, on machines of ordinary speed.
- **The merge is nearest to its limit.** The five last builds had 0.9 to 1.1 cores. Their hosts took 0.06 to 0.31, and the last two were braked for a sixth of the time. 39 leads moved for unfinished work.
- Progress promised "2 s left" or less from 94% on. A small table first answered after 9.6 s.

| writes, ms | typical | one row, p99 | the null write's p99 | transfers, p99 | slowest | over 300 ms |
| --- | --- | --- | --- | --- | --- | --- |
| idle | 8.8 | 30 | 19 | 96 | 397 | 11 |
| branch | 9.8 | 51 | 25 | 156 | 610 | 98 |
| alter | 9.3 | 63 | 30 | 190 | 1,098 | 421 |
| merge | 9.9 | 69 | 30 | 197 | 778 | 581 |
| swap | 10.4 | 242 | 62 | 498 | 598 | 139 |
| the 10 s after | 10.1 | 102 | 28 | 307 | 827 | 595 |
| settling | 9.8 | 79 | 39 | 214 | 823 | 1,695 |

The *null write* takes a write's way at the same time, from a gateway's machine to a production machine and its quicker peer, and does no work. It typically took 5 ms, and 1 of 163,000 took over 300.
**So the machines explain about half of the p99, and almost none of the writes over 300 ms.** Of those 3,500, about 3,000 came through two gateways whose hosts took 0.25 and 0.44 cores. One of them also held a catalog node. Too little room to work off a backlog is the likely cause.

## At the peak, 35,000 writes a second
A second cycle undid the change, in 101 + 93 + 65 + 3 = **262 s**. Of 11.0 million writes, **1.8 million took over 300 ms, and 5,309 failed.** The slowest took 43 s.

- 0.6 million came through the same two gateways, whose hosts now took 0.45 and 0.58 cores.
- Nearly all the others came from the first handovers of the merge on. 97% of them mostly queued for a connection, because one or two shards at a time held hundreds of the load's 1,536.
- **A new leader is slow for about ten seconds.** Its compiler takes 0.21 cores in its first 5 s, against 0.005 before (medians of 141 changes). Shard 18's writes held no connection before its handover, and over 300 for the next 8 s, with no idle core.
  Shards 10 and 27 did the same. 72% of the single rows that spent over 300 ms in the cluster from the merge on began within 12 s after a handover of their shard, which is 15% of the time. Some handovers follow slowness, so that share overstates the cause.
- The rest were leaders whose hosts took 0.4 to 0.9 cores. A leader needs half of its machine, so it cannot lose that much.

| cores at the peak, with no cycle | our process | sending | the load generator |
| --- | --- | --- | --- |
| a leader, 912 operations a second | 0.55, or 600 µs each | 0.43 | |
| a follower | 0.16 | 0.16 | |
| a gateway, 1,823 a second | 0.56, or 310 µs each | 0.53 | 0.31 |

## Where it gives way
| writes a second offered | 35,000 | 50,000 | 65,000 | 80,000 |
| --- | --- | --- | --- | --- |
| served | 35,200 | 46,800 | 45,800 | 44,700 |

That is 1.3 times the peak. Gateways' machines then had 0.3 cores idle, and leaders' were 1.24 busy. Whether they or the load's connections bind first was not separated.

The faults followed at the peak, and leave out the two slow gateways. The cluster was not calm: 20,000 writes took over 300 ms in the 22 s before the first.

| fault | what writes saw |
| --- | --- |
| 3% of one leader's packets lost, for 25 s | Up to 726 ms on that shard. The lead stayed |
| One leader frozen | Up to 788 ms on that shard |
| **One leader's disk slowed to 60 operations a second** | **Up to 5.5 s. 321,000 writes on all shards took over 300 ms, and 787 failed.** Its one thread waited in `Reading$Live.get` and `Writes.get`, and the lead moved after 4.7 s |
| **A zone cut off, with 20 leaders** | All had successors within 0.25 s of each other. **The backlog lasted 20 s:** 383,000 over 300 ms, up to 4.8 s, and 1,020 failed |
| **The zone back** | **Nearly as bad:** 241,000 over 300 ms, up to 4.0 s, and 651 failed. Not traced |

The errors that were kept are `53000`, `40001` and `25P02`. The last suggests that the load generator goes on in a failed transaction.

Not run: 25 branches, a backup, or faults during a cycle. Each shard fitted in its machine's memory, which the customer's do not.
