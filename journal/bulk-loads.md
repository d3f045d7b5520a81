# COPY, in and out

## The problem

Loading 31 million rows took a shard 585 s on a machine with two cores, which was longer than the cycle that the rows were
loaded for. A COPY is an ordinary transaction: each row is locked, checked against the rows present, logged, and applied to its
table, its indexes and the change log, all on the shard's one loop.

## Where the time went

These are samples of one replica's processor time, for the standard table with one index. The machine was busy and its cores
share one cache, so trust the shares more than the microseconds.

| µs a row | before, 5 million rows | after, 15 million rows |
| --- | --- | --- |
| the loop | 5.9 | 2.8 |
| flushes | 1.0 | 1.0 |
| compactions | 1.6 | 2.5, as the table is larger |

The longer run also spends less of its time in code that is not compiled yet. At the same 5 million rows, the first two changes
below took the loop from 5.9 to 4.2.

| on the loop | change |
| --- | --- |
| 23% in sorted maps of a transaction's and a batch's writes, which a load never reads back | Writes are listed, and go into a map only when somebody looks. A key above all earlier ones needs no look |
| 9% in one native call for each entry of a write batch | Java lays out the batch, whose format is that of RocksDB's log, and hands it over once |
| 10% in the lock table, each lock a cache miss | Keys that differ only in their last byte get neighbouring hashes |
| 5% in seeks that found the same empty gap after every 128 rows | The gap is kept until a commit is applied |

On a quiet machine, one shard of three replicas went from 153,000-188,000 rows/s to 249,000-304,000 (5 million rows, three
alternating runs). We had wanted several times that. No single cost is left that could give it.

## Tried, and not kept

| option | result |
| --- | --- |
| Transactions of 3,000 rows in place of 20,000, to stay in the cache | 172,000 rows/s against 170,000 |
| G1 with huge pages in place of ZGC | 192,000 rows/s against 170,000: too little to give up short pauses |
| Cutting compactions' files between trees, so that more move down unmerged | Compactions took 33 s against 38 s, in one run |
| The same with a 64 MB first level and 16 MB files | 39 s |

**Ingesting each large commit as a file** is the one option that could be several times faster, since it skips the write buffer
and most compactions. It was not built. The store keeps no log of its own, and after a crash replays Raft's from its last flush.
An ingested file is durable at once, so the replay would meet rows from its own future, and the counts, digests and unique
checks that it works out from the rows present would be wrong. Flushing before each ingest would cure that, but makes every other
write on the shard wait for the disk.

## Wrong guess

Most of the loop's samples lay on the first touch of some object, so we expected smaller transactions to be much faster. They
were not.

## One large COPY

Once loads were [staged](large-commits.md), ten times the rows took 19 times as long. A third of the loop's time went to proving each new key absent from the transaction's own scratch,
which meant a search of the write buffer and of a filter in each of ever more files. The leader now keeps a Bloom filter of the keys that it has staged. And while nobody else
uses the shard, pieces are four times as large, since the loop stood idle for a quarter of the time, waiting for Raft rounds.

| 3 million rows, one replica, three alternating runs on 8 cores | one shard, s | four shards, s |
| --- | --- | --- |
| before (`0599a59`) | 60, 64, 70 | 25, 25, 26 |
| after (`4dd4062`), with [a quicker codec](fewer-steps-in-a-write.md) | 35, 39, 43 | 21, 22, 24 |
| PostgreSQL 15 | 16, 17, 17 | |

The filter alone took the loop from 69 s to 43, in one run each on a busy machine. The aim was 8 s. What is left is flat: four inserts into write buffers for each row, two encodings and a
scan, all on one thread, and no part above 15%. Reaching the aim needs the drain to become a build of files, off the loop.

## Out

A shard decoded every value of a result row and encoded it again as an object of its own, and the wire codec then walked those.
A result row now has the stored row's format, and a plain column is copied into it as bytes. Copying 5 million rows out of one shard
went from 15.4-17.4 s to 8.0-9.9 s in the same runs. The bound is now the session's one thread in the gateway, which prints the text.

A scan with a filter and a sum did not change. Three quarters of it is RocksDB's iterator and the four native calls that a row takes.
