# A column family for each large tree

## The problem

After a swap, compactions cost more than the build had, and they caused the worst stalls on twelve shards. A table and its indexes shared a family. Dropping the old rows forced the
files at the top, which span every tree, down through all levels, and so rewrote the index that a revert keeps. Mirrors did the same.

## Options

| Option | Verdict |
| --- | --- |
| Cut files at each tree's end, by RocksDB's partitioner | Not built. It takes only a fixed prefix, so thousands of small tables get thousands of files. Hashing trees into 31 prefixes bounds that, but a large table then has neighbors again, and flushed files still span everything |
| A family for every tree from its birth | [Too slow to make](store-layout.md), and each one that was written costs every flush a file |
| Link the shared files into a new family, and clip it | Not built. Clipping compacts, and an import holds writes for each file that it opens |
| **A family for each large member of a build, and a move for a tree that grows** | Taken |

A tree is moved when it has just become large, so the move is some tens of thousands of rows whatever the table becomes. The bar doubles with every eight families. A fixed cap would have gone to the first tables of middling size.

The move keeps nothing on the disk. Writes go to both spaces, and the shape says so, which outdates any batch that was drafted before. The keys come from a view of the move's start, and the loop copies their present values.
We first meant to scan the live tree, as a build's catch-up does. Under a load with random keys that takes e^(load/copy) times as long, and with rising keys it may never end. For the same reason a move does not rest: at housekeeping's pace a `COPY` would write twice for millions of rows.

A reader of the latest state may be kept across tasks of the loop, and until now a tree never changed its space. Such readers now look up where a space has gone.

A purge worked on the loop: it scanned, decoded, hashed and encoded each row there. It now drafts 256 rows elsewhere. The loop notes which keys are written meanwhile, and does only those again. Giving up a draft at any conflict would never pass a hot row.
Rewriting the table into a new family would be cheaper still, but needs room for all of it, which a change in place exists to avoid.

## What it gained

One run each of the standard cycle: 8 million rows, two shards of one replica, 500 writes/s, four cores of a busy machine.

| | Before | After |
| --- | --- | --- |
| Processor-seconds of compactions after the swap: production; the branch node | 10.7; 10.8 | 1.9; 1.5 |
| From the swap until settled, s | 29 | 9 |
| Loading, which now includes two moves on each shard: rows/s; seconds of the shards' loops | 248,000; 28.4 | 276,000; 27.4 |

That was the best run. Four later ones, beside other changes, took 5.7, 11.1, 9.8 and 8.2 seconds on both nodes together, against the 21.5 before. The purge's gain was not measured.

## Small flushes

RocksDB's log showed what was left. A family of under 256 MB has one level below the top, so every fourth flush rewrote all of it, for under a megabyte of new rows. A cycle makes about that many flushes.
The store now joins three small files at the top among themselves. A smaller base level would do the same, but give every large table two more levels to write and search.

We expected that to remove the rest, and it gained nothing that this benchmark shows: the last three of those runs had it. The load, seconds before, leaves two or three large files at the top, so their compaction is owed anyway,
and a mirror inherits the debt with its seed. Only a unit test shows the gain for a table at rest. Still open: a table that is about to be dropped goes on being compacted until the last old read ends.

RocksDB also rewrites a last-level file once the views that were open at its making have closed, which doubles such a compaction. We left that on, since it is what frees a range that was dropped under a view.

## What a second reader found

A move and a purge's drafts were new background work, and lacked two guards that a build has.

| Find | Fix |
| --- | --- |
| [Purging large rows killed the node](bugs/purging-large-rows-kills-the-node.md) | Moves and purges take turns at large rows |
| A move looked at no disk. After an upgrade from 0.3.0 with 640 MB free, the first writes to a table of 1.5 million rows had both shards copy it. The disk fell to 229 MB, and 101 writes were refused | A move needs room for every shard of the node to do the same, and stops when under 1 GB is left. A check for each store alone would let all start together, stop together and start again |
| [A move's old copy kept dropped values](bugs/moved-table-keeps-dropped-values.md) | A sweep compacts from 128 KB on |

A move was also held before its last step, on three replicas under `COPY`, updates, deletes and large commits, and rows and index were compared with a model. All of these held: a first seed, a paused and a past branch,
an open cursor, killing every shard node, an emptied replica, a rewriting merge, a dropped column, crashes in the sweep, and a backup with its restore.

Two suspicions were wrong. A sweep can stop a join of flushed files, but RocksDB takes that for no background error. And a deletion in steps can shorten a file that a direct scan has open,
but so can RocksDB's own, and the scan then goes on through the iterator. That second one we only read.

With 73 families that were all written, a node of 512MB peaked at 473 MB and refused nothing. Its slowest write took 260 ms, beside bulk updates on a crowded machine.
