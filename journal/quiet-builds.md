# Keeping a build from slowing writes

The pacing rules here have been replaced by [one budget for a node](one-budget.md).

## Problem

The first builder made 3.3 million rows a second on 8 cores. Beside it, a writer that synced a log and applied one row 1,000
times a second saw its p99 go from about 1 ms to between 9 and 110 ms. Logging each slow write with the build's step and
the disk's counters showed four separate causes. Figures are from `BuildBenchmark` in the store's tests unless they say
otherwise: 10 million rows, 8 cores of an EPYC virtual machine, ext4, ranges over two or three runs.

## 1. The read-back flooded the disk

The worst waits, 20 to 55 ms, were all during verification, while the disk read 700 MB that had just been written. RocksDB's
SST writer tells the kernel to drop its file from the page cache after every megabyte, and the Java binding cannot turn that
off. The kernel spares mapped pages, so the builder mapped each piece of the file as it appeared. It now
[writes the files itself](sst-files-in-java.md), and needs no mapping.

Reading ahead 64 KB and not 512 KB matters as much, and also helps when the table does not fit in memory. With it, mapping
changed little on an idle machine: p99 3.5-4.2 ms without, 3.4-3.7 ms with, and a build 6% shorter.

## 2. Writes came in bursts

A small C program wrote 260-345 MB/s from 8 threads beside a log that was synced 1,000 times a second (p99 0.6-1.8 ms alone):

| Background writes | The log's p99, ms |
| --- | --- |
| Buffered, one sync for each 32 MB file | 26, 53 |
| Written back every 1 MB | 2.3, 3.1 |
| Direct, 128 KB | 1.6, 2.3 |
| Written back every 128 KB | 0.7, 1.5 |

RocksDB's `bytes_per_sync` cannot give the last row, since it always leaves the newest megabyte alone. So the builder syncs
each piece itself. With pieces of 256 KB p99 was 3.4-3.7 ms at 1.9-2.0 million rows a second, and with 64 KB it was 1.7-1.9 ms
at 1.5-1.6. Twelve threads on the 8 cores gave 2.2 ms at 2.1-2.2. We took 128 KB and three threads for two cores.
Once rows were cheaper, four threads on 8 cores were as fast as twelve (2.8 million rows a second against 2.7). It is now one
thread for two cores, with pieces of 256 KB and at most two of them syncing in a process.

## 3. A nice thread keeps its time slice

The expectation was that nice 19 would be enough. It decides who gets the processor over a second, but a thread that wakes
may still wait for the next 4 ms tick.

| Builder threads | p99 of applying a write, ms (idle 0.2-0.4) |
| --- | --- |
| nice 19 | 3.4 |
| nice 10, yielding every 100 µs | 0.55-0.59 |

`SCHED_IDLE` was not taken. The JVM must stop every thread now and then, and an idle-class thread that has lost its processor
to a busy neighbour holds that up; an early trial on one core saw a p99 of 226 ms. A thread that yields is mostly off the
processor at a point where the JVM need not wait for it.

## 4. Work that the build set off

- The flush that makes a build's start durable was sometimes the fourth, which starts a compaction. Sampling a node's threads
  showed it taking most of a core through the whole copy. Compactions are now limited to 40 times
  the write rate.
- Deleting the old table in steps of 64 MB at 256 MB/s, on a disk mounted with `discard`, coincided with a p99 of 3.5 ms
  where it was otherwise 0.7. It now goes in steps of 2 MB at 48 MB/s, and that p99 is 1.0-1.2 ms.

## The controller was biased

It first cut the builder's share of time by 30% on any report above 1.2 times the usual latency, and raised it by 0.1
otherwise. A report is a percentile of some 50 writes, so chance alone gives many bad ones. On 12 shards the slowest builder
sat near its floor of 20% with its node half idle, and the merge waited for it. The share now integrates the logarithm of the
ratio, so that good and bad reports cancel, and its floor is 35%.

## The spike in the first second

Every merge began with a stall of 20 ms or more, whatever the threads, the syncs or the collector did. It had three causes, all in
code that had not run yet.

| Cause | Evidence | Change |
| --- | --- | --- |
| Linking | The step that starts a process's first build held each shard's loop for 15-17 ms, and later steps mostly for 0-3. The class-loading log showed about 100 new classes in that time, mostly for method handles and lambdas | A rehearsal takes a scratch store through the same steps |
| Compiling the builder | In a merge's first two seconds, the compiler took 3.7 s of processor time and the builder 5.5. A later merge in the same process took 2.3 s against 4.9, on a busy machine | The rehearsal builds a made-up table 16 times |
| Recompiling the write path | New kinds of work hit branches that shared code had never taken | Shards compile every branch from the start, with their compiler threads at low priority |

The rehearsal starts when a store passes 32 MB, so small databases never pay for it. A branch cluster's first ALTER does not gain,
since its stores get their files by import. The first rehearsal changed little: it scanned whole files of single versions, and the
JVM threw that code away at a real scan's first range bound. `-Xlog:deoptimization` listed the branches that it had to take.

Ingesting was another stall. RocksDB stops writes while it opens new files and loads their filters, and the Java binding cannot
turn the loading off. Sixteen large files held a write for 17-46 ms, so they now go in two at a time. The shorter stall was not timed.

## What is left

The goal of 1.25 times the idle p99 is **not met**. These are single runs of `anabranch bench peers` with one replica, 10 million
rows and 8 cores, on otherwise idle machines. The warm-up was 15 s, and 30 s in the last row.

| Variant | Million rows/s | Merge's p99, ms | Idle p99 | Slowest write |
| --- | --- | --- | --- | --- |
| Four threads, no rehearsal | 1.80, 1.55 | 9.8, 9.7 | 4.9, 4.7 | 24, 21 |
| And the compiler's settings | 2.04 | 8.5 | 4.6 | 23 |
| Those, with builders in `SCHED_IDLE` | 1.91 | 7.8 | 4.3 | 19 |
| Those, with two threads and 128 KB | 1.00 | 8.1 | 4.9 | 47 |
| Those, on a RAM disk | 2.19 | 7.7 | 4.3 | 20 |
| The builder's rehearsal, without the compiler's settings | 2.05 | 9.0 | 4.7 | 25 |
| Both, and the rehearsal of the loop's steps | 1.96, 2.06 | 7.2, 7.6 | 2.1, 2.1 | 13, 14 |

The spike has shrunk, but waits of 6-10 ms remain all through a merge. We expected a slower builder or a quieter disk to remove
them. Neither half the speed nor a RAM disk did, and an ALTER in another process on the same cores gives the same p99. In a
scheduler trace on a busy machine, the threads of a write waited mostly behind each other and the compiler, and seldom behind a
builder, while a third of the processor time was idle.

### Asking the kernel for other treatment

We guessed that a woken thread waits for the 4 ms tick behind one that has not used up its slice. Since Linux 6.12 a thread can ask for a
shorter slice, which lets it go ahead at once. Runs differ by more than the effect that we were looking for, so a script changed every
thread's settings twice a second within a run, and the writes were grouped by the setting in force. "Background" is the builder, the
compiler, the collector's workers and RocksDB's threads. The figures are write p99 in ms.

| Setting | 8 cores: idle | alter | merge | 2-core machines: idle | merge |
| --- | --- | --- | --- | --- | --- |
| As shipped | 2.9 | 9.8 | 6.2 | 16 | 40 |
| Slices of 100 µs, except for the background | 3.2 | 6.1 | 6.2 | 18 | 35 |
| That, with the background in `SCHED_BATCH` | 3.0 | 7.3 | 6.1 | 34 | 38 |
| That, with the background in `SCHED_IDLE` | 3.1 | 4.9 | 3.7 | 16 | 33 |

The 8-core columns pool four cold runs of 10 million rows with one replica, 3,000 to 7,600 writes a cell. The others pool two cycles of one
shard on separate machines at 730 writes/s.

So the guess was mostly wrong: short slices did nothing for the merge. Only the last row reaches 1.25 times idle, and only there. An
idle-class thread does not count when the kernel looks for a free core, and this kernel is started with an option that packs work onto
few virtual cores, which would explain waits beside idle processors. That row was not taken. It puts the collector and threads that hold
RocksDB's locks behind every other process on the machine, so a busy neighbour would turn a gain of 2 ms into stalls of hundreds, against
promise 2. Held for a whole warm run, it also made the merge take 4.9 s in place of 4.0 and 4.5.

On the 2-core machines the leader is the bottleneck: at 730 writes/s it built in 34 to 50 s what its followers mostly did in 13 to 25. Handing
leadership to the first follower that finishes should shorten such a merge by about a third. It is not built.
