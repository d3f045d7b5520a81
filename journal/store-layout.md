# Where trees live in RocksDB

## Problem

A tree must be cheap when empty (every branch has some, and a database may have 500 tables), must change its role during a
swap without touching the disk, must be importable from another store's files, and must leave the disk when dropped.

## Options

| Option | For | Against |
| --- | --- | --- |
| A column family for each tree | Drop and import are file operations | Creating one took 13 ms, and 220 ms beside 500 others, and it would be on the loop |
| One family, and a key prefix for each tree | A new tree is a number | An ingest that overlaps a write buffer stalled every write for 280 ms; only whole families can be imported |
| A *space*: a family and a prefix | Both | Two cases when deleting |

The third was built. Trees that are born empty or small share one family. A large build, or an import, gets a family of
its own, made off the loop. A tree is three spaces: entries, misfits and, under a new primary key, claims.

Replacing one tree among 1,500 takes 0.8 ms at the median and 5 ms at p99, over a process's first 300 reshapes.

## Garbage is found by elimination

There is no list of things to delete. A sweep notes which spaces are in use, flushes so that no restart can return to an
earlier state, waits for older readers, and deletes every family and every gap between prefixes that it did not note. The
same code removes a dropped table, a cancelled build, the unwanted part of an imported family and whatever a crash left.

## Every flush must cover every family

With no write-ahead log, a batch is whole after a crash only if all families are flushed together. RocksDB's atomic flush
lists the families first, and may then wait for earlier flushes before it cuts their write buffers. A batch that writes to
a family added during that wait becomes durable in part, with the Raft index that says it was applied. Three calls flush:

| Call | What keeps it whole |
| --- | --- |
| A flush | No family is added while it runs |
| A checkpoint | The same |
| A manual compaction | It flushes only if a write buffer holds a key of its range. The range is dead, and its deletion is flushed first |

Holding off new families for a compaction too would make a build's ingest wait for work that is paced at as little as 4 MB/s.
`AtomicFlushTest` holds RocksDB in that wait.

## A write batch in key order

Loading was bound by the shard's loop. A profile of loading one store put 28% of that thread in the write buffer's skip
list and its comparisons, and 15% in the skip list of RocksDB's indexed batch, which was there so that a batch could read
its own writes. Rows and index entries alternated, so no insert could start from the place of the last.

A batch now gathers its writes in a sorted map for each space and hands them over in order. Loading 3 million rows with one
index went from 14.1-14.3 s to 5.8-7.3 s (two alternating runs each, on a busy machine).

## Wrong guesses

- *A lookup of a missing key is slow because the Java binding throws a C++ exception.* A miss took 0.7 µs and a hit 0.9.
  `multiGet` took 1.7, and `keyMayExist` 0.7. A Bloom filter on the write buffer saved 0.2 µs a miss and added 0.4 a write.
- *Compactions can run at idle priority.* On a node with no idle time they would hardly run, and each lookup pays for every
  file that waits. They now run at normal priority, limited to 40 times the recent write rate.
- *RocksDB's shared write-buffer limit suits a node with several shards.* This one was dropped on paper: it flushes the
  database that is writing, so idle shards would keep their buffers and make the busy one flush constantly. Each store
  counts its own share.

## How it is tested

A seeded model draws forests, freezes and swaps, writes while they are built, crashes at random moments, and compares every
tree with one computed from scratch. Its limits are so low that 1,000 rows take the file path, with spills and merges.
