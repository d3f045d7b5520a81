# Long scans read the files

A filter and a sum over a million rows spent half its time in RocksDB's iterator, at four native calls a row. PostgreSQL takes 0.08 to 0.13 µs a row in all, so no tuning around that iterator could reach half its rate.

Processor time of all production nodes, in µs a row, with four clients on a busy machine:

| step | filter and sum | ten groups |
| --- | --- | --- |
| before | 0.51 | 0.87 |
| the builder's reader of files (17edeabc) | 0.24 to 0.27 | 0.44 to 0.46 |
| no copy of the row, and no encoding of a recent group's key (4310de32) | 0.19 to 0.23 | 0.23 to 0.26 |
| PostgreSQL, measured beside the first and the last | 0.11, 0.13 | 0.15, 0.22 |

A restart lay between the first two rows, so the first may have had more rows in memory. Of what is left, 40% is reading blocks, 10% splitting rows and 17% the filter.
Unpacking alone is 9%, so the floor is about a tenth of today's cost. The next step would be to evaluate a block at a time, without copying it twice.

## A loop over each chunk, and a copy that nobody wanted

The same scan later, on restarted nodes with every row in files. Four clients, three runs each, in turn with PostgreSQL on eight cores that others used too. The versions did not alternate.

| step | µs a row | times PostgreSQL's | of PostgreSQL's rate |
| --- | --- | --- | --- |
| before | 0.23, 0.23, 0.23 | 1.8, 1.6, 1.7 | 0.45, 0.47, 0.44 |
| the store hands a chunk's rows to the filter in one loop, and not one by one through five layers | 0.23, 0.22, 0.22 | 1.5, 1.6, 1.5 | 0.54, 0.47, 0.51 |
| no copy of each matching row | 0.23, 0.23, 0.17 | 1.9, 1.8, 1.2 | 0.29, 0.31, 0.55 |
| a lone condition has no loop around it | 0.16, 0.17, 0.18 | 1.2, 1.2, 1.3 | 0.61, 0.41, 0.34 |

The copy was for a test that only the search for a parent's children uses; every other scan passed one that is always true. The first profile had it all along, as 4% in `Bytes.wrap`.
The last two steps cannot be told apart in this noise. Together the three save about a quarter of the processor time. The rates mostly show the neighbours: with eight clients they were 0.24 and 0.28.

Before the last two steps, unpacking blocks was 11% of the profile, splitting them into entries 21%, the filter 20%, and the idle nodes' own work 18%. Entries are still copied twice, and expressions still go a row at a time.

## Rows that are still in memory

| option | verdict |
| --- | --- |
| Flush first, as the builder does | Not built: each report would make small files in every family. |
| Lay an iterator over the memtables alone on the files | Wrong by itself, since it hides deletions. |
| Note deleted keys on the write path | Not built: a cost on every write, and more state to bound. |
| That iterator, and RocksDB's count of the deletions that a step passed | Chosen. Halving finds which entry of a file is deleted. |

Files are not pinned. If a compaction takes one away, or a block is large, or over 256 deletions lie in a row, the scan goes on with RocksDB's iterator from its last key, on the same snapshot, and tries again later.

## Scattered deletions

Independent model-run testing found what that halving costs. With 5% of 600,000 rows freshly deleted and 0.5% updated, a scan went from 0.14 s to 1.9 s, the best of eight each on a busy machine.
Each deletion took several seeks, and each seek stepped over the next deletions again. The limit of 256 in a row bounded one look, but not their number.

A scan now counts what its looks cost against the entries that it reads directly, and goes back to the iterator when it is behind. The same trial then gave 0.21 s and 0.24 s.

No answer was wrong. 300,000 rows were compared with PostgreSQL over 44 rounds of deletes, updates and inserts, beside rewriting merges, old snapshots, open cursors, and paused branches with writes and edits of their own.
A damaged block gives an error, after only right rows.

## More slices at once: lost

A database runs slices on a quarter of a node's processors for each shard, so two shards leave half of eight cores idle. That, more than the cost of a row, keeps the rate of eight clients under half of PostgreSQL's.
f713ea51 allowed half. In two alternating runs on a busy machine:

| share | scans/s | of PostgreSQL's | one client's updates/s beside them |
| --- | --- | --- | --- |
| a quarter | 20.9, 19.0 | 0.28, 0.30 | 363, 420 |
| half | 32.0, 24.9 | 0.36, 0.34 | 238, 112 |

Writes matter more, so it was reverted.

## A mistake in measuring

The first script loaded its million rows in one transaction. A profile after such a load showed the store still writing, and the same scan fell from 0.28 to 0.16 µs a row within a minute.
The figures in performance.md were taken that way, for both versions. The script now loads in small transactions.
