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

`BuildBenchmark` in the store's tests: one store, 10 million rows of the standard table, 1,000 writes a second, 8 cores of an
otherwise idle EPYC virtual machine, ZGC. Times include the read-back. Each is a process's first build unless it says so.

| Change | Seconds | Million rows/s | Processor µs a row |
| --- | --- | --- | --- |
| The standard change, second and third build | 4.6, 4.8 | 2.1-2.2 | 3.1-3.3 |
| The standard change | 5.2, 6.5 | 1.5-1.9 | 3.6-4.5 |
| With an index on columns outside the key | 12.1 | 0.83 | 6.7 |
| With a new primary key | 20.7 | 0.48 | 11.4 |

Memory was measured with a budget of 96 MB, a heap of 128 MB and the store's files evicted from the page cache every second,
on 4 cores of a very busy machine. That imitates a small page cache; it is not a limit on it.

| Rows (on disk) | Standard: seconds, peak private memory | Index outside the key |
| --- | --- | --- |
| 10 million (0.7 GB) | 22, 154 MB | 43, 231 MB |
| 50 million (3.5 GB) | 97, 299 MB | 184, 315 MB |

Time follows the rows. Memory rose as the cache and the heap filled, and ended some 90 MB above the two limits together.
Straight after the load, with that little cache, the store could not keep up with 1,000 updates a second even before the build.

## Each replica builds, or one builds and ships?

Shipping was measured between two stores in one process, and not built into the shard: export, a plain loopback socket
with the builder's syncs, and import.

| For each further replica | Seconds | Processor µs a row | Network |
| --- | --- | --- | --- |
| Build its own | 5.2, at the same time as the first | 3.6 | none |
| Take the first one's files | 1.1, after the first | 0.3, without TLS, checksums or read-back | 753 MB |

Shipping would take a quarter to a half of the cluster's processor time once the read-back is added, and would spare the
leader most of it. Every replica still builds. The merge ends sooner, the disk writes are the same either way, three
independent builds check each other's digests, and a replica never depends on one peer's files or position. If a leader's
latency on one or two cores matters more than the merge's time, shipping is the next thing to build.

## Where the time goes

About 40% of a builder thread is inside RocksDB, 35% in compiled Java and 12% in the kernel. The largest single function is
LZ4 compression, at 6%. Writing the SST format from Java, or calling RocksDB's C interface, might save a fifth; neither was
tried.
