# What compactions cost

## The problem

After the swap [on 48 shards](full-size.md), a leader compacted at 0.4 cores on a grant of 0.1, and held writes for up to 438 ms. And after a column had been added and reverted, replicas
compacted for as long as we watched. RocksDB's own log gave three causes. It is from one replica with a shard's 31 million rows and 312 writes/s, on five cores that other work kept busy. Each figure is one run.

## A byte is no measure of the work

The budget gave 32 MB/s of written bytes for a processor.

| Compaction of | Entries | Written, MB | Processor, s | Times its price |
| --- | --- | --- | --- | --- |
| Rows | 8 million | 251 | 8.5 | 1.1 |
| An index | 24 million | 106 | 14.1 | 4.3 |
| An index and deleted rows | 36 million | 134 | 18.5 | 4.4 |

We had guessed that reading deleted rows was the cause. It is the smaller one: an index entry takes 4 bytes on the disk, and over half the processor time of a row.

| Option | Verdict |
| --- | --- |
| Count reads too | Taken, since it alone paces a compaction that writes nothing. It leaves an index at twice its price |
| RocksDB's statistics give the processor time | Not built. Java cannot turn their timers off, and every read and write would pay for them |
| **The kernel's count for RocksDB's threads corrects the price** | Taken. It reads a few small files a step, and only while bytes flow |

## Dropped rows were copied twice

A sweep flushes before it deletes. That flush started a compaction of the old table, whose files could then not be deleted, and a second compaction moved its output down. A sweep of over 64 MB now stops the
store's compactions while it deletes. Turning them off before the flush would have missed one that the merge's own flushes had started.

Deleting files then took as long again, at the floor's 6.4 MB/s. Its price is back at a quarter of that, since [the lower rate had gained nothing](one-budget.md#what-harms-a-write).

| After the standard change | Compactions read, MB | Their processor, s | Until settled, s |
| --- | --- | --- | --- |
| Before | 1,024 | 52 | 448 |
| After | 255 | 27 | 132 |

The machine was busier in the first run, which lengthened its wait. What is left is one rewrite of the index that a revert keeps, since it shares files with the old rows. Cutting files at every tree's end would save that, and give each of a thousand small tables files of its own.

## A purge rewrote the table for each piece

Reverting a new column drops it, so its values are [purged](in-place.md) piece by piece. Writes all over a table make a file that spans it, and compacting any piece took that file down, with all 1,556 MB under it. That would have been
repeated for each of about 30 pieces. RocksDB now cuts a file where it overlaps 256 MB of the next level, and the first piece took 215 MB. Pieces are also larger, and four times as large where no row needs writing.

The purge still reads every row, at the priority of housekeeping. It cannot skip the compaction of a piece whose rows hold no value, since an older version of one may.
