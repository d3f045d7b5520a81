# Why a leader's operation was not halved

## The problem

On two-core machines at 912 operations a second, a leader took 600 µs for each, and the aim was 300. Its tunnel took 470 more.

All figures here are from busy virtual machines. The load is `scripts/write-cost`'s mix, with TLS and 3 ms between nodes, and one gateway.

## Where the time goes

A leader took 260 to 400 µs here, as the machine's other work came and went. The kernel had 27%, other native code 31%, of which RocksDB was 12, and Java 42%. No Java method had 1%, and only 2% of the time was in code that had not been optimized.

**The time goes with the batches, and hardly with the operations.** At twice the rate, the network thread took 0.30 cores in place of 0.21 to 0.25, and each operation 235 µs in place of 314 to 365. Saturated, one takes 70.
Our reading is that each round of a batch goes through all the code once on cold caches. So a backlog does make a write cheaper, [outside a merge](backlog-in-a-merge.md).

## What was tried

| option | the leader's µs, without and with it | verdict |
| --- | --- | --- |
| Huge pages for code and `malloc`, and compact headers | 321, 326; 304, 305, side by side | No gain. ZGC's heap gets none where the system gives none to shared memory |
| The loop never lends its turn | 352, 391 | So lending gains a tenth, and a node that has stopped it loses no more |
| It always does | 304, 312 | No gain |
| The network thread looks only every 2 ms; every 4 ms | 388, 360; 400, 320 | Each hop waits for it, and the second did not keep up on 32 connections |
| A batch leaves only after a whole round of reads | 365, 375; 314, 311 | No gain |
| And the thread sleeps through requests until a follower answers | 365, 342; 314, 293; at twice the rate 235, 209 | See below |

The last two were switched every half second inside one cluster. A request that comes while a batch is on its way can only queue, so reading it later seemed free. A second selector had every connection but the gateways'.
That took the switches of thread from 2.3 an operation to 1.6, but the time down by only 6 to 11%. The median rose by 0.6 ms, and at twice the rate the p99 went from 44 ms to 277. It is in "Let a leader sleep through requests that could only queue", and was reverted.

Other collectors and Netty's native transport were not tried. All of the selector's wait is 6% of a leader, and nearly all of that is the kernel's.

## Packets

With one gateway a leader has 2.1 to 2.5 packets an operation, since answers share them. With 24 they cannot, and TCP adds its own. A model of one gateway's connection, with answers after 4 to 12 ms, counted the packets that only acknowledge:

| for each request, at so many a second | 16 | 45 | 90 |
| --- | --- | --- | --- |
| from the gateway | 0.74 | 0.35 | 0.28 |
| from the leader | 0.11 | 0.22 | 0.28 |
| both, with `TCP_QUICKACK` off | 0.60 | 0.51 | 0.54 |

So at the peak a request takes about 2.6 packets. Linux acknowledges every second small segment, and any after 40 ms. Only another protocol would save those.

## What was kept

A profile of the real machines showed what a small table had hidden. There the stores were [cold](no-disk-on-the-loop.md), and about 14% of a leader went to exceptions: RocksDB's Java library reports a miss of the block cache by one in C++ and one in Java, with a stack trace.

| in a warm loop, 80 frames deep, µs | before | now |
| --- | --- | --- |
| a key that misses the cache | 9.3 to 14.4 | 3.4 to 4.4 |
| a key that is found | 2.8 to 3.8 | 3.1 to 4.3 |
| a key that is absent | 1.4 to 1.8 | 2.5 to 3.5 |
| asking whether a slow read used the disk | 19 to 34 | 0.3 to 0.8 |

- `keyMayExist` throws nothing. It also calls a key absent after any failure, so a get confirms that answer.
- `getrusage` replaces a file of `/proc`.
- A read from the page cache that took over 100 µs paid no wait off. Where threads wake on cold caches that may be most of them, and a store would stay cold. It now pays 100 µs.
- A log's last entries are in a ring. Their tree was over 1% of a leader and 3% of a follower there.

They were timed in a cluster only together, and with that day's other work. Two shards of one replica ran side by side, each with 600,000 rows of 800 bytes in a node of 768 MB, under 900 updates a second on uniform keys. Part of their files was dropped from the page cache twice a second.
Both sums were right. These are the µs of the network's, the loop's, the readers' and the log's threads, in windows of 7 s.

| share dropped each time | before | now |
| --- | --- | --- |
| half | 894, 765, 927 | 814, 705, 838 |
| 3% | 1,000, 950, 728 | 909, 849, 660 |

So a write to a cold store costs 8 to 11% less. The readers' threads still take a fifth of it. Two more changes were tried together, in "Go on with a statement on the thread that fetched its row": that, and a pool that wakes the thread that worked last.
They took 575, 573 and 578 µs to 563, 548 and 561, and nothing off a saturated shard, so they were reverted. In a fourth window, 550 against 450, only the later store had stopped being cold.
