# Building a table as of its start

## Problem

A build reads a table that is being written, for seconds or for hours, and a crash must cost only seconds.

## Options

| Option | Against |
| --- | --- |
| A RocksDB snapshot | It dies with the process |
| A checkpoint, and a spool of the change log, as first planned | Both pin disk that needs a cap, the spool grows with every write and not with every changed key, and a source that is itself derived has no log |
| Before-images | One more lookup for each write while the build runs |

These were weighed on paper, and the third was built, since a paused branch needed it anyway. From a build's start, the first
write to each key saves the old row. Any range can then be read as of the start, after any number of restarts.

The images are also the list of work that is left. Once the files are in, no image is added: a key that has one is pending,
and every other key is kept current by its own commit. So catching up always ends, however fast rows are appended. A cursor
over the keys, which was the first design, would chase a bulk load for as long as it lasted.

Each task leaves its files and then a record of its result. After a crash the build runs again from the top, and a task with
a record returns at once. That is all the recovery code there is.

## Sorting an index

An index that starts with the key's first column is in order but for the rows that share one value of it. Ranges are cut
between values, each value's entries are sorted in the processor's cache, and the files do not overlap, so nothing is
merged. Nothing relies on this: the merge looks at the files' key ranges and merges those that overlap.

A unique index and a new primary key always go through a merge, which is where duplicates become neighbours.

## Measured

[sst-files-in-java.md](sst-files-in-java.md) has the cost of a row for each kind of change, and [storage.md](../docs/storage.md)
a table of twenty times the memory. On small machines, `BuildBenchmark` ran the standard change on one store under 1,000 writes
a second, on a busy EPYC virtual machine. The first build of each pair overlapped the process's start.

| Cores | Rows | Seconds, first and second build | Million rows/s |
| --- | --- | --- | --- |
| 2 | 31 million | 34, 22 | 0.92, 1.43 |
| 1 | 10 million | 26, 15 | 0.39, 0.66 |

A whole deployment on two cores is slower, at 0.41 million rows a second. Both clusters' writes and the gateway took one core
there, the compiler a third of one, and the builder got less than half of one.

## Each replica builds, or one builds and ships?

Shipping was measured between two stores in one process, and not built into the shard: export, a plain loopback socket
with the builder's syncs, and import.

| For each further replica | Seconds | Processor µs a row | Network |
| --- | --- | --- | --- |
| Build its own | 3.3, at the same time as the first | 1.4 | none |
| Take the first one's files | 1.4, after the first | 0.3, without TLS, checksums or read-back | 753 MB |

That is one run of 10 million rows. When a row cost 3.6 µs to build, shipping was twelve times cheaper for a replica. It is now
four times, and less once the shipped files are read back, which is about a sixth of a build. At the 60 MB/s that we have seen
between machines, the copy would take 13 s, four times as long as the build. So every replica still builds. The merge ends
sooner, the disk writes are the same either way, three independent builds check each other's digests, and a replica never depends
on one peer's files or position. What shipping would do for a leader's latency was not measured.
