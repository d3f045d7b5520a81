# Branches of the past

## The problem

After a wrong `DELETE`, the change log held every lost row, and no user could read it. A restore takes a second cluster, and time by the size of the data.
We wanted a branch of any time that the log covers, also if no branch or backup existed then.

## Where the old rows live

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Rolling freezes in the mirror, say one a minute | A branch would be ready at once. But each freeze costs every fed row a read and a write, and there is none without a mirror. |
| Undo the log as the branch's own writes | Needs nothing new in the store. But `reset` would discard the past, `resume` would keep it for good, and the quota of own writes would bound it. |
| A second overlay below the own writes | Every reader, index and build would have to learn of it. |
| **Pause at the present, then write the log's before-images into that freeze** | Chosen. The result is an ordinary paused branch, so reads, DDL, rebases, `resume` and `verify` needed almost no change. |

A freeze is the live tree under an image of each changed key, so "writing to a freeze" only sets images. The store's own followers keep its indexes, through a writer that sends their reads and writes there.

The log is read backwards. Forwards, only a key's first change counts, which takes a read to know, and another for the row whose index entries go. Backwards each change brings both rows along.
The leader nets the changes of a few thousand rows before it logs them, so a busy key costs one write.

That netting makes the steps depend on the leader, so no other can go on from them. A new leader reports the branch as interrupted, and the catalog starts it at a new cut, which it could do already.

## Moments without a backup

We first hoped to cut the logs by their own times, and mend torn transactions by their ids. But with two clocks apart, that keeps a connection's later commit without its earlier one.
Stamps alone do not do either, since they only rise when something reads or commits across shards. So the catalog fixes a [moment](moments.md) in each second with writes, at two small log entries.

We had missed one cost, which a simulation showed. Each rise of the stamp keeps a version for readers, for six seconds. So under writes a dropped table's disk is now always freed that much later, as it was beside any query of several shards.
A rise without a version would fail a reader that had just been given that stamp.

Shard 0 keeps the moments, keyed by time. The catalog's state is one value that is saved whole, and a day has 86,400 moments.

## Across merges

The frozen tables have today's schema. A change from before a swap is put through that swap's mapping before it is undone, as production did with the row. The branch then switches to the old schema as any older branch reads newer rows.
That way back must be exact, so dropped and rewritten values are refused. A merge and its revert cancel out.

Values that are only hidden for a revert could be served too. We left that out: whoever wants them back can revert.

## Only what it cannot give

At first any such table refused the whole branch, so an unrelated dropped column stood in the way of undoing a `DELETE`. From version 7 the table alone is missing. Only the last option was built.

| option | why not |
| --- | --- |
| Drop the table on the branch, as an edit | Its diff would drop the table in production, and the error would not say why. |
| Show it as an older branch does, with NULL for a dropped column | Those are invented values, which the manual's recipe would write to production. |
| **List it in the hold, plan no trees for it, and fail each read on the shard** | Chosen. Every later switch on that hold, such as a mask's, leaves it out too. |

The catalog knows most such tables from the schema changes. A shard finds the others while it undoes rows: one that was written before a new key, or held a value that no longer fits.
Rows change shards with their keys, so one shard's finding holds for all. It reports every table that it found, and the catalog starts again at a new cut without them. That costs a second pass over the log.

The branch stays locked. Otherwise foreign keys, DDL, rebases and merges would each need a rule for a table without rows.

## A second look

Model-run testing dumped production, wrote and merged, and compared a branch of the dump's time with the dump, in about 55 cases. It found [missing index entries](bugs/past-branch-misses-rows-in-an-index.md) and [respelled numbers](bugs/past-branch-respells-numbers-after-a-revert.md). These held:

| | tried |
| --- | --- |
| Merges since | Foreign keys, `NOT VALID`, arrays, enums, unique indexes, generated columns, new keys, a migration's `UPDATE`, reverts, and data of 0.3.0 |
| One instant | Transfers among four accounts beside commits of 149,000 rows, with eight branches made at once; shards' clocks 100 s off |
| Faults | Killing a leader of the branch shards or the catalog, or every node, just after the command; an emptied replica; a new seed afterwards |
| Restores | A base taken amid a backfill and a head start. The backfill then finished there, and changed each row once |

One of 16 further random stories (seed 72005) widened a key column from `smallint` to `bigint`, reverted that, and was then refused an earlier time. The model was right to expect a branch, and [that is fixed](bugs/reverted-key-refuses-the-past.md).

A first version of the test for sweeps' turns, after moments delayed them, checked only the deletion. It checks the flush again too.

## A third look

Model-run testing drew four random histories of writes, merges, reverts, kills and moved replicas, on two shards. One had three replicas, and was stopped early for lack of time. The tables had foreign keys, views, enums and a domain; some had no key, or were on a single shard.
Each branch or restore was compared with a dump of its time, and by reads through indexes and views. It found no wrong answer.

| tried | result |
| --- | --- |
| 40 branches, with and without a mirror, most beside transfers across shards | Equal to their dumps. At least seven were then rebased and resumed, and equalled production |
| 20 other times | Refused, for a new key or for dropped or rewritten values. The second message is also given for a reverted merge that only added a column |
| 15 restores | 12 equal to their dumps; three from amid a kill or a move, checked only by sums |
| Six times around two commits of 40,000 rows and the loss of a leader of production, with three replicas | No transfer or commit was torn |
| A branch asked for while a first branch's large table was held back, and written meanwhile | It waited for the table, and was right |
| The manual's recipe through `psql`, on 14 columns with quotes, line ends, `jsonb`, `bytea` and arrays | Every value came back. The manual lacked the rows that a foreign key's action deletes |

## Speed

The aim was a branch of ten minutes ago within 10 s, at peak load.

| | |
| --- | --- |
| 5 s of writes, about 46,000 changes on two shards, in [the backups' runs](backups.md#speed) | 0.73 to 0.84 s for the whole command |
| 800,000 changes on one shard of one replica, half of them with an index, on an overloaded machine | 3.4 to 5.8 s |
| Ten minutes at 1,000 commits/s, which is 600,000 changes on each of two shards of three replicas. All nodes shared 8 cores with other work, and the writes had stopped | 6.2 and 8.7 s |
| The same beside the writes, which left those cores no room | 24 and 36 s |

So the aim was missed under load there, and has not been tried on machines with room. Without writes the six replicas took 35 s of processor time: 8.5 s in their loops, 9.6 s in the collector and 5.5 s in RocksDB's flushes and compactions.

The branch shard's loop is the limit, and a profile showed a third of its time in sorting each batch. The leader now sorts the changes on its own thread. For the 800,000 that took the loop from 2.86, 2.95 and 2.99 s of processor time to 2.20, 2.21 and 2.38 s.

So a shard undoes at most about 360,000 changes a second, and the aim can hold only up to about 6,000 changes a second on a shard. Beyond that it is missed.
To go much further, each replica would have to sort the images into files off the loop, as a build does.
