# Reading back beside the build

## The problem

On [twelve shards](twelve-shards-with-workers.md) a build of 20 s was followed by a read-back of 4 to 13 s. That began with a flush on the node's budget, cut the new tables into pieces, and merged their files
with what catching up had written. On one core it was a quarter of a build: 1.2 to 1.4 s after 3.6 to 4.9.

## Options

| Option | Verdict |
| --- | --- |
| Decode each block from memory as it is written | Not built. It saves the disk's read, but would no longer show that the disk has the bytes |
| Check only checksums | 0.017 µs a row, but it stops checking the encoder |
| Keep the last stage, and correct the files' digests for each key written since | Not built. It needs the flush, and files that no compaction has touched |
| **Read each file from the disk right after its task** | Chosen. It needs no flush, no merge and no copy of an entry, and waits for the disk while other ranges compute |

What a file held is part of its task's record, so a crash repeats nothing more. Three things tie the files to the finished table: their digests add up to what was computed, the new families hold as many entries,
and after catching up the digest of the rows consumed is the source's.

The price: the few rows that catching up writes are no longer read back. They take the path of every later write, and those never were. A file that is damaged between its read-back and the swap
is now found by its checksum when it is read, as one is that is damaged after the swap.

A build that is loaded but has no record of its read-back, as after an upgrade or a snapshot, is read through RocksDB.

## What it gains

`BuildBenchmark`, the standard change on 5 million rows, four cores of a busy EPYC virtual machine, the second and third build of one process each:

| | Seconds | Builder's ns a row |
| --- | --- | --- |
| Before | 1.97, 2.29 | 861, 925 |
| After | 1.43, 1.50 | 762, 806 |

A profile is flat now: LZ4 25%, the kernel 16%, hashes about 12%, and no other step over 6%. A program that was hard-coded for this change [took 780 ns](building-in-chunks.md) on another machine.

## What is left

A whole cycle of three replicas ran on four cores that other work had filled, with 2.5 million rows, which are 2 processor-seconds a build. Production's builds took 25 to 36 s: 0.7 to 3.3 for the first flush, 0.15 to ingest,
0.4 to catch up and under 0.01 to verify. In the rest the worker starved, and the node built at its budget's floor. So on a full machine pacing decides, and not the cost of a row.
