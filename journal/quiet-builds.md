# Keeping a build from slowing writes

## Problem

The first builder made 3.3 million rows a second on 8 cores. Beside it, a writer that synced a log and applied one row 1,000
times a second saw its p99 go from about 1 ms to between 9 and 110 ms. Logging each slow write with the build's step and
the disk's counters showed four separate causes. Figures are from `BuildBenchmark` in the store's tests unless they say
otherwise: 10 million rows, 8 cores of an EPYC virtual machine, ext4, ranges over two or three runs.

## 1. The read-back flooded the disk

The worst waits, 20 to 55 ms, were all during verification, while the disk read 700 MB that had just been written. RocksDB's
SST writer tells the kernel to drop its file from the page cache after every megabyte, and the Java binding cannot turn that
off. The kernel spares mapped pages, so the builder maps each piece of the file as it appears.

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
  showed it taking most of a core through the whole copy. Short builds no longer flush, and compactions are now limited to
  40 times the write rate.
- Deleting the old table in steps of 64 MB at 256 MB/s, on a disk mounted with `discard`, coincided with a p99 of 3.5 ms
  where it was otherwise 0.7. It now goes in steps of 2 MB at 48 MB/s, and that p99 is 1.0-1.2 ms.

## The controller was biased

It first cut the builder's share of time by 30% on any report above 1.2 times the usual latency, and raised it by 0.1
otherwise. A report is a percentile of some 50 writes, so chance alone gives many bad ones. On 12 shards the slowest builder
sat near its floor of 20% with its node half idle, and the merge waited for it. The share now integrates the logarithm of the
ratio, so that good and bad reports cancel, and its floor is 35%.

## What is left

The goal of 1.25 times the idle p99 is not met on one machine, even by a single store. It now shows 5.0-5.6 ms during a build,
against 1.0-1.2 idle. That is worse than the 2.2 ms of twelve threads above, which was measured on another machine
and before the move to 128 KB; the two were not compared side by side. With `anabranch bench --shards 4` on one machine of 32 cores (12 replicas building on one disk, one run
each), the idle p99 was 3.0-4.5 ms and the merge's 24-66 ms.

Most of that is one spike in the merge's first second; after it the slowest write of a tenth of a second is about 8 ms. Its
cause is not known. It stayed with 4 builder threads a node, without the builder's syncs, with two compiler threads and with
C1 alone, and the logs show no long safepoint and no allocation stall. The same build on the branch cluster, on the same disk,
does not cause it.

RocksDB also stops all writes while it opens ingested files, about 0.7 ms for each, which holds a handful of writes for 6 to
30 ms in every build.
