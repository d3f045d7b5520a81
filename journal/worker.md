# A process for builds

## The problem

A merge was both slow and felt. On six cores the budget gave builders 1.1 to 2.1 of them, beside up to 2.7 idle ones. A scheduler trace then charged each wait of the write path to whatever held its core:
the builder caused 5 to 8%, the compiler 32 to 48%, and RocksDB's threads 25 to 30%. The budget rested the one kind of thread that already gave way.

## Options

A trial on 0.3.0 switched the policy every 0.8 s inside repeated merges, with the node on two cores.

| The builder | Write p99, ms | With no build | Its cores | p99 beside two busy neighbours |
| --- | --- | --- | --- | --- |
| In the node, on the budget | 6.8 | 7.7 | 0.38 | |
| In the node, unpaced at nice 10 | 9.0 | 7.7 | 1.30 | 12 |
| In the node, unpaced in `SCHED_IDLE` | 7.4 | 7.7 | 1.32 | **243**: a starved thread holds a lock or a safepoint |
| **In another process, all in `SCHED_IDLE`** | 4.4 | 4.3 | 1.38 | 8.3, and the builder starves at 0.02 cores |

## What a starved worker needs

The plan was a second worker at nice 10, since a process without privileges cannot leave the idle class. But that one would start a cold JVM just when the machine is full. The node must be able to run
a task anyway, for small tables, small nodes and the simulation. So the node stands in, on its budget, and a full machine builds as it did before but for two seconds in every twelve.

A starved process cannot even be waited for: it needs a processor to notice a cancel, and to die. So the node never waits. Each run writes to a folder of its own, and only the node moves files out of it.

Little processor time alone does not show starvation, since a slow disk looks the same. The machine must also be full, or the worker silent.

## Errors do not travel

We began to list the exceptions that a task may throw, to send each through the pipe. Running a failed task again in the node is simpler, gives the real exception, and also covers a row that is too large for the worker's heap.

## A quota

The idle class [protects nothing under a quota](stalls-under-a-quota.md). The worker reads its control group's own count of used time every 2 ms, and rests while that is over 75% of the quota. So it also sees other
nodes in the same container. This has run only against a model of the kernel's files, and not under a real quota.

## Memory

A JVM takes about 96 MB before its heap. On a node of 768MB the smallest useful worker would halve the storage's share, so nodes under 1GB have none.

## What it gains

The standard cycle ran on one shard of 4 million rows at 312 writes/s, with each production replica on two cores of an EPYC virtual machine. One build had a switch for the worker, and neither side fetched ranges.
Three clusters ran side by side on one disk. The last three runs had [a slowed replica](fetch-or-build.md#what-it-gains). The idle p99 was 7.5 to 9.1 ms.

| | Merge, s | Its write p99, ms |
| --- | --- | --- |
| In the node, on the budget | cut off, 9.6, 12.4; 13.0, 9.2, 8.1 | none, 9.1, 31; 11.1, 9.3, 10.3 |
| **In the worker** | 5.8, 5.0, 6.1; 4.4, 4.7, 4.6 | 45, 9.4, 31; 9.0, 10.2, 17.5 |

So a merge takes half as long. The p99s of 31 and 45 came on all three clusters of their runs, in which the host also held the machine back most. We did not trace them, or the 17.5. The alter did not gain, with three branch nodes on two cores.
At 1.4 µs a row, two wholly free cores would need 2.8 s. A worker with a share of 256 MB stayed under 160 MB resident.

The next bottleneck is the flush with which a build and its read-back begin. It still pays the budget, and took up to 4 s just after a load.

## What a second reader found

Model-run testing used nodes of 1GB on four overloaded cores, so tasks often changed between worker and node.

- [A worker could compute by newer zone rules than its node.](bugs/worker-computes-by-newer-zone-rules.md)
- A short task in the node stayed at the head of the queue for long ones while it ran, so none of those could start.
- On a full machine all lesser priorities shared one place. A warm-up in a starved worker could hold it, and a lagging replica's build waited. Each priority now has one.
- Where no worker can start, each new try was followed by a whole warm-up in the node.

These held, mostly under writes: generated columns and eleven trees over arrays, enums, `jsonb` and zones, and their revert; a new key across a killed node; a migration's `UPDATE` with a frozen worker and a pause; misfits; a paused branch;
30 indexes; a cancel and a drop in mid-build; a build that 0.3.0 began; the tarball in a path with a space. No worker outlived its node. Rows of 7 MB overflowed the worker's heap, and were built in the node.

A worker peaked at 172 MB against its share of 160. Its peak and its node's added up to at most 939 MB. A disk that fills in mid-build still refuses a merge of one replica, and the next one builds from the start.

## A full disk

A build that keeps its files through a full disk would hold the room that writes need, and one that drops them all wastes its work. Ranges are recorded one by one, so it can do both: it waits, and deletes
finished ranges only while under 512 MB is free. Once runs have been merged it cannot, since a range that is scanned again may give other runs.
