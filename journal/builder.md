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

## Where the time goes

About 40% of a builder thread is inside RocksDB, 35% in compiled Java and 12% in the kernel. The largest single function is
LZ4 compression, at 6%. Writing the SST format from Java, or calling RocksDB's C interface, might save a fifth; neither was
tried.
