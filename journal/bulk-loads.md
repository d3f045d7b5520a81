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

The filter alone took the loop from 69 s to 43, in one run each on a busy machine. The aim was 8 s.

## Taking the work off the loop

That left 11 µs a row, nearly all on the shard's one thread. A profile of 3 million rows gave it 40 s: 9.6 to lock and check row by row, 9.0 to turn those rows into pieces, 6.9 to read and
apply slices, and 10.8 to encode batches and insert them into write buffers. Only one of these must be on the loop: the drain's two inserts a row, about 0.7 µs. With the four inserts that
the design makes, and the flushes and compactions behind them, the floor is about 9 µs of processor a row on that machine, or a little over 1 µs on 8 cores.

| step | what changed |
| --- | --- |
| Whole pieces | Another thread makes a sorted, packed piece of new rows, on the guess that their keys are free. The loop only checks each key, and holds it from then on by a search of the piece. No lock or write is listed. The statement answers once the piece is proposed. |
| Reading ahead | A committed scratch never changes, so other threads read the drain's next slices. |
| Drafts | They also encode the change log's entry, and work out every write to the trees. A draft may read nothing, so it holds as long as the store's shape does. One that would have to read is not made. |
| Early writes | A committed piece goes into its scratch on another thread, just before its command applies. Raft waits for that without calling the replica stalled. |

The fast way never waits and never blames a row. At any lock, duplicate or broken rule it declines, and the old way does that batch, so errors and waits have one source.

These are single runs of 3 million rows on 6 cores of a machine whose other load changed much between them, so trust the loop's processor time most.

| cumulative | the loop, s | staging, s | drain, s |
| --- | --- | --- | --- |
| before | 41.4 | 45.6 | 13.8 |
| whole pieces, larger batches from the gateway, reading one slice ahead | 18.7 to 20.4 | 14.5 to 19.3 | 10.1 to 11.0 |
| drafts, two slices in the log, a filter that errs less | 17.0 | 19.1 | 7.8 |
| early writes, and making the next piece during this one's check | 10.5 | 12.8 | 6.9 |

On a quiet machine `89755ba2` took 32.7 to 33.5 s on one shard and 18.0 to 18.4 on four, in turn with [the present figures](figures-before-0.6.0.md#bulk-statements).
Other shapes were run once each, with 400,000 rows in scattered order on a node of 1 GB:

| seconds | into an empty table: before, after | into 400,000 rows: before, after |
| --- | --- | --- |
| an index outside the key | 7.5, 4.1 | 8.8, 4.0 |
| a unique index | 20.4, 6.7 | 27.7, 17.8 |

### Not kept, or not built

- Four times larger batches for every `COPY` ran a small gateway out of memory with many at once. They now grow only in a long load, and only while memory is spare.
- Writing a piece to the scratch when it is proposed would hide its Raft round too. A lost entry would then leave rows on one replica, under a piece number that the next leader uses again.
- Keeping each piece as a run of its own would make its inserts sequential, but every lookup and every index scan would have to search all pieces.

### Wrong guess

We expected the loop's Java code to be bound by instructions. Its samples lay on first touches of objects, the more so once another core had made them. Handing over flat bytes cured that.
The shard's option `PerMethodTrapLimit=0` also makes each capturing lambda cost about 55 ns in place of 3, so the code for each row avoids them.

### Beside other writes

`scripts/bulk-work` copied 1 million rows into three replicas on 6 cores of a busy machine, once each:

| | seconds | other writes: p99, slowest, ms |
| --- | --- | --- |
| before | 30.7 | 40, 153 |
| two pieces in the log | 19.7 | 73, 177 |
| one piece in the log, which was kept (two runs) | 22.5, 21.8 | 64, 121; 58, 146 |

With two pieces and a fifth of the full size, the slowest write was 132 ms beside the `COPY`, 102 beside the `UPDATE` and 48 beside the `DELETE`. So the limit of 100 ms did not hold on full cores,
before or after, and the p99 is worse than it was. The likely cause is that the same work now takes more cores at once. The lane's rest after a slow turn was not measured by itself.

### What is left

- Staging and draining still follow each other, and each row still passes through write buffers four times. Flushes and compactions are about 30% of a shard's processor time.
  Ingesting files would remove much of that, with the trouble described above.
- The gateway parses on one thread, at 1.5 to 2 µs a row. That is untouched, and bounds staging on any number of shards.
- A freeze or an unfinished build makes a drain read, so it gets no draft.
- A `COPY` that has crossed a swap of its own table goes on row by row.

## Three replicas beside PostgreSQL

The aim was the rate of PostgreSQL with a synchronous standby, on the same cores. These are microseconds of processor for a row, from a crowded machine, with 1 million rows, or 300,000 in the last two cases:

| before | the leader: all, its loop | a follower: all, its loop | the gateway |
| --- | --- | --- | --- |
| one `COPY`, sorted | 12.3, 2.8 | 9.3, 1.6 | 2.4 |
| one `COPY`, shuffled | 21.6, 3.9 | 15.6, 2.2 | 3.1 |
| parts of 5,000 rows, which are not staged | 11.5, 4.8 | 7.1, 2.2 | 4.4 |
| a unique index | 42.7, 15.6 | 31.0, 12.7 | 5.0 |
| a foreign key | 27.3, 13.4 | 11.2, 2.3 | 3.7 |

The last three were bound by the loop, and each got a change of its own. `scripts/copy-speed` timed them in turn with `40c02124`, on 8 cores. A third run of each timed out while the host withheld the processors.

| change | thousands of rows a second: before | after |
| --- | --- | --- |
| The leader drafts a commit of over 512 rows while it is replicated. Its loop went from 4.8 to 3.5 µs a row, and other threads took 1.6 | 130, 180 | 226, 235 |
| A draft lists the unique values that it takes for free, and the loop checks them in order with one iterator. If one is taken, the old way does that batch | 42, 44 | 71, 73 |
| A piece lists the parents that its rows want, and the loop locks each once, before the rows are written. Each child had been read back from the scratch | 48, 60 | 120, 124 |
| None: one plain `COPY`, sorted | 84, 91 | 81, 100 |
| None: `scripts/import-speed`, whose ten nodes fill those cores | 93, 109 | 93, 114 |

PostgreSQL's own rate for the parts rose from 362 and 425 to 485 and 505 in those runs, so much of the first gain may be the machine's. Beside 730 writes a second, a `COPY` of 400,000 rows held none for over 45 ms, before or after.

We first meant to leave one foreign-key duty for each distinct parent. But a duty that fails is put off, and checks its row as it is then. If that row had gone meanwhile, the others would pass unchecked.
A key that is deferrable or leads to its own table still goes row by row.

### What stands in the way

Three replicas and a gateway spend 33 µs on a plain sorted row. On a follower about 3 go to the scratch, 1.8 to the draft and the change log, and 2.2 to the table's write buffer, flush and compactions. No part is large enough to double the rate.
These options were weighed by reading, and not built:

| option | why not |
| --- | --- |
| Drain through the builder's sorted files | It needs a flush before each ingest, as above, so slices must be large, and other writes wait for each. A seed taken between the ingest and its batch would have rows that its tallies lack |
| Keep each piece as a sorted file or one value | With shuffled rows every lookup searches every piece, and after a failover no filter spares other writers that |
| Stage no index entries | Reads by that index would scan the whole scratch until the drain ends |
| Let the scratch become the table, if that is empty | It is the one that writes each row once. It needs a scratch in the table's format, and a way back to the drain at any other write, freeze or shadow. It is the next to try |

## Out

A shard decoded every value of a result row and encoded it again as an object of its own, and the wire codec then walked those.
A result row now has the stored row's format, and a plain column is copied into it as bytes. Copying 5 million rows out of one shard
went from 15.4-17.4 s to 8.0-9.9 s in the same runs. The bound is now the session's one thread in the gateway, which prints the text.

A scan with a filter and a sum did not change. Three quarters of it is RocksDB's iterator and the four native calls that a row takes.
