# Reading and writing SST files in Java

## Problem

A merge built 0.95-1.3 million rows a second on 8 cores, against pg_repack's 0.82, and the goal was twice that. A row cost
3.1-4.5 µs of processor time, about 40% of it inside RocksDB. The work that a build exists for, the translator and the index
encoder, takes 0.15 µs. Each row made fourteen native calls: four to read it, two to write it and its index entry, and eight
to read both back.

## Options

| Option | Against |
| --- | --- |
| More threads | The cores were full, and writes already waited for them |
| RocksDB's C interface, through the foreign function API | The calls get cheaper, but its iterators and its table builder still work for each entry |
| No compression | More bytes on the disk that the Raft log syncs to |
| The table format in Java | About 1,100 lines that must agree with RocksDB |

The first three were weighed on paper. The fourth was built, in the package `store.sst`. It knows one variant of the format,
which `Tuning` fixes for RocksDB too. Compression and checksums come from libraries.

**Writing** was the simple half. It also removed two workarounds, since RocksDB's writer evicted its file from the page cache
and could not be made to sync small pieces. The filter is RocksDB's older kind, whose hash is ten lines. The newer kind
needs a draft version of XXH3.

**Reading** a live table from its files seems to need the write buffer and a snapshot. It needs neither. The build flushes once
at its start, so any later set of files shows some moment after the start, and the before-images turn any such moment back into
the start. Each range hard-links the files that it overlaps and drops the links when it is done.

**The read-back** notes the expected digests and a sequence number, flushes, and links the new family's files. Links and a number
survive a restart where a snapshot does not, so each piece can be recorded like any other task. Before, a crash repeated it all.

## Why it can be trusted

- `TablesTest` holds both halves to RocksDB. RocksDB must find and scan what the writer wrote. The reader must see what RocksDB
  sees, at each of 17 snapshots, through flushes, deletions and overlapping files.
- Every build compares what it read with the source's count and digest, which commits keep by another path. A reader that lost,
  repeated or revived a row would fail the build.
- The read-back goes through the files' indexes, but not their filters. Only the tests show that RocksDB agrees with those.

## Measured

`BuildBenchmark`, 10 million rows on 8 cores of an EPYC virtual machine, read-back included. The old figures are from an idle
machine and 12 threads, the new ones from a busy machine and 4 threads, mostly on a RAM disk. So compare the processor time.

| Change | Through RocksDB, µs a row | In Java, µs a row | In Java, seconds |
| --- | --- | --- | --- |
| The standard change, first in its process | 3.6-4.5 | 1.2-1.5 | 2.7-3.2 |
| The standard change, again | 3.1-3.3 | 1.1-1.2 | 2.7-3.0 |
| An index outside the key | 6.7 | 1.9 | 4.5 |
| A new primary key | 11.4 | 3.6 | 8.8 |
| Five indexes, three of them outside the key | | 5.2 | 13.8 |
| 2 million rows of 1 KB, on disk | | 5.9-7.7 | 3.2-3.7 |

The largest single cost is now LZ4 compression, at 13% of a builder thread. With five indexes, about 30% went to cache misses
while a sorted buffer was written out. Touching 64 entries at a time first, so that the misses overlap, took that build from
6.5-6.8 µs a row to 5.2.

## Wrong guesses

- *Writing the format from Java might save a fifth.* That was this journal's estimate, from the share of samples inside RocksDB.
  It saved about two thirds, together with a cheaper hash for the digests.
- *The gain would carry over to a node.* There a first build still cost 1.7 µs a row on its builder threads alone, and the
  compiler took another 4 s. Work that moves from C++ to Java must be compiled first: see [quiet-builds.md](quiet-builds.md).
