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

Later, catching up got a read-back of its own: each slice notes the last value of every entry that it changes, and asks the store for them once it has committed (`CatchUpTest`). Doing that in the same task of the loop
needs no snapshot and no list of keys that must outlive a crash. It checks the encoding of the batch and that the store took it, but not the disk, since those entries are still in the write buffer. Its cost was not timed.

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

## Fewer passes in a sort

Three changes came next. A task's memory goes to the trees that sort, an extra pass merges only the runs that are too many, and a pass opens 128 runs where it opened 64.
The same benchmark had 8 MB a task. These are second builds, on a machine whose speed drifted by a tenth.

| Seconds; ns a row | Five indexes | A new key |
| --- | --- | --- |
| Before | 8.6; 3,092 | 6.4; 2,831 |
| The first two, a quarter of an hour later | 7.8; 3,253 | 6.3; 2,882 |
| Before, again | 10.4; 3,492 | 7.1; 3,090 |
| All three, right after that | 8.3; 3,240 | 5.8; 2,730 |

So the first two alone showed no gain, and all three about a tenth. We had expected a quarter.

## On a quiet machine

[The manual's runs](figures-before-0.6.0.md#builds-in-040) alternated with `ba5d3aa8`, from before all this. The later commit also has a new way of pacing, so the difference is not only the builder's.

| | `ba5d3aa8` | `09c198ae` |
| --- | --- | --- |
| One replica: alter; merge, s | 6.0, 5.1, 4.1; 5.3, 5.5, 4.0 | 5.3, 4.4, 4.4; 4.5, 3.9, 4.1 |
| Three: branch | 11.2, 10.8, 10.3 | 6.4, 7.5, 6.1 |
| Three: alter; merge | 9.1, 7.9, 6.2; 12.1, 12.8, 9.1 | **17.0, 9.4, 11.3**; 12.5, 10.5, 13.6 |
| The standard change, µs a row | 1.57, 1.31, 1.17 | 1.31, 1.26, 1.14 |
| A new key | 4.66, 4.34, 3.51 | 3.43, 3.36, 3.31 |
| Five indexes | 4.96, 4.72, 3.73 | 3.80, 4.11, 3.72 |
| The untuned table | 9.3, 10.1, 8.5 | **11.0, 10.7, 12.8** |

Of the builder's gains only the new key's lies outside the earlier range. The alter with three replicas became slower, and its workers used 2.2 to 3.6 µs a row against 1.3 to 1.8. We take that for the other replicas' copies and builds,
which nobody waits for, on the same cores. It was not traced, and nor was the untuned table, which is the widest gap.

An alter still has only the old way around a slow branch machine: the other replicas copy the seed, build, and take the lead.

## Tracing the slower alter

The same script ran on `6b8813a2` with three switches, and noted each process's time and each step of the budget. Three clusters ran at once on 8 cores each, on another machine, whose host was busy in all but the last round.

| Three replicas, seconds | Alter | Merge |
| --- | --- | --- |
| As it is | 32.1, 27.5, 21.7 | 33.4, 41.3, 26.8 |
| No brake | 25.8, 33.7, 14.6 | 36.3, 32.8, 25.3 |
| Work that nobody awaits drops to its floor at once on a full machine | 24.3, 29.4, 33.5 | 34.9, 41.8, 18.2 |
| Both | 19.9, 24.2, 14.5 | 30.9, 44.3, 28.2 |

The guess that the new pacing lets lesser work crowd out the alter was not borne out, and no switch was kept. The pace stayed at 1.00. Only 2 to 7% of the cores were idle: during the alter production's processes used about 3.3 of them,
and each branch node about one, of which its budget saw under half in most runs. So in all runs but one workers starved, and the nodes built near their floors.

The alter now includes the rest of the first seed, which `branch create` no longer waits for. That does not explain the merge, which took two to three times as long as at `09c198ae`. Two changes since are suspects, and neither was tried:
shards' compilers speculate again (`eeac765d`), and they outrank the worker; and replication is not batched beside idle processors (`af53a2f0`).

On one quiet host, [the merge turned out no slower](slower-merge.md).

The third switch took out the accounting of slow rows in `Pipeline`. The untuned table cost 13.7, 12.7 and 16.0 µs a row with it, and 13.4, 13.2 and 12.8 without. So that is not its cause either, which is still unknown.
