# A first branch answers before its large tables have come

## The problem

A first branch was silent until every shard had all of its files: 34 s on twelve shards of 3 GB, and by arithmetic an hour at 190 GB. Most work needs a few tables.

## Options

| Option | Verdict |
| --- | --- |
| Keep the log, and replay it for each table when its files land | Not built. Each table has a position of its own until it catches up, every hold and swap must know that, and arrivals become commands of the log |
| Read absent rows from production | Not built. It is a second read path, and developers' scans land on production |
| RocksDB's ingest behind | Not built. As we read it, it takes only files that do not overlap and have no sequence numbers |
| **An absent tree takes writes blind, and is joined with its files later** | Taken |

The change log has each row before and after. That is all that an index, a freeze and a tally need, so the mirror is adopted with only the records and the small families, and P is one number as before.
The store refuses every read of such a tree, so no path above it can show one as empty. Shards and gateways turn that refusal into a wait, and the wait into demand. An arrival is local, like a build.

The join copies the present value of each key that was written. So it gives the same tree from **any** checkpoint between the seed's position and the mirror's. We had planned to make two lenders checkpoint at one logged position, and that is not needed.
A lost or slow lender now costs the table under way, where it cost the seed. The tally that the log has kept must equal that of the joined files, or they are thrown away.

A replica that is stalled on a table which nobody can give counts its mirror as [lost](one-copy.md), and the old way back applies. A pause and a branch of the past still wait for a majority to have everything.
A swap of production's passes once its own tables are there, or the first merge would stop every branch for the rest of the hour.

## What we measured

One crowded run, on four cores of a busy machine: one shard of one replica, 800,000 rows in `charges` and 4 million in all, 300 writes/s. A small table answered after 2.2 s and `charges` after 3.5, and every row was right.
The standard cycle was not timed against the code before, so what the parts cost it is not known.

Before this change, a cold first branch of 336 MB took 6.1 s there: 0.5 for the checkpoints, 4.3 for the copy at about 70 MB/s, and 1.2 for the import and the cut. That steady rate looked like the budget's grant of the time.
The builder's rehearsal ran beside it, and its worker took 3.4 of the 17.7 processor-seconds. That is the likely reason why a first branch has been slower since there is a worker. It was not tried without.

## What went wrong

- A follower that lacked tables went on applying the log while it fetched a snapshot. Each snapshot was thus too old when it came, and it fetched them without end. The simulation found that. Such a replica now stands still.
- A `REPEATABLE READ` snapshot that lacks a table never gets it. Such a transaction waits for all tables, which is right and slow.

## What a second reader found

No wrong answer. These were fixed:

- A full disk at a join's last step left the join in the shape, and its family to the sweeper. Every later write to the table failed with "column family 4 is missing". A join now counts as a user of its spaces.
- A later checkpoint may lie past a swap. If the mirror built for that swap for over a minute, two sound checkpoints counted as mismatches, and the whole mirror was given up. The patience no longer runs while the feed builds.
- A new leader that lacked a table with own writes reported no clashes in it. It now says that it does not know.
- Each statement with several reads of one branch shard asked for a stamp first, even on a whole mirror. Once a seed is secured no leader can lack a table, so a gateway remembers that. It was not timed.

These held, on one shard of three replicas: 19 kinds of reads, writes, `COPY` and DDL and a dump of the schema that waited for 75 s, over rows that the feed had changed meanwhile; a `TRUNCATE` with the loss of every lender; dropping the last branch in a join; and a restart of the branch shard.

Two more were mended later:

- `merge apply` returned only when the copy had ended, though production swapped at once. We had blamed a second branch, but one is enough. The command waits for its branch to take the new schema.
  Our next guess was that the mirror lacked the altered table, but the branch's DDL had waited for that. It holds only for a dropped table. After a rewrite, the branch's switch names the trees of every table, and waits for them all.
  We left that so: the replicas compare digests of those trees, so the list cannot depend on what one of them lacks.
  The merge now says that it is held up, so the command leaves after 10 s, as it does when the branch cluster is down (`ArrivingTablesSimulationTest`).
- Before a seed is adopted, a trial fetches the rival's whole checkpoint into the folder that becomes the head's. If it got everything and won, the head held the files of the later tables too. Seed 140 of `ClusterSimulationTest` failed on that.
  `Piece.checkRest` now deletes what its manifest does not name (`PieceTest`). A second reading found no other user of those files: peers ask only for a manifest's names, and a donor works in a folder of its own.
  They are fetched again, and so is all of an unfinished trial at that stage, whose manifest is not the head's. That wastes at most 1.5 s of copying.

Open: by reading, a trial measures only the rival's largest piece, so a rival that sends it within half a second may seem slow.

## Two lenders at once: not built

Different tables could now come from different lenders, but the cycle waits for one table. Splitting that by key still needs [a clip](copies.md). On twelve shards the receiver's worker had 0.5 to 1.0 cores and used 0.7, so a second lender would have met that limit first.

## The crowded cycle against the standard one

These ran in turn at `01ae2d65`, each on a new cluster just after its load: four shards of one replica on 8 cores, 2.5 million rows in `charges`, and 1,000 writes/s. The crowded one has 12.5 million in all. Every row was right.

| | Standard | Crowded |
| --- | --- | --- |
| The cycle, s | 14.0 on a busy host, 13.3, 10.5 | 18.4, 25.1, 17.4 |
| Its branch phase | 3.1, 4.6, 2.1 | 11.9, 13.6, 10.5 |
| A small table's first answer | 3.0, 4.3, 1.8 | 10.1, 9.8, 9.4 |
| Slowest write, ms | 53, 80, 27 | 34, 51, 46 |

The medians differ by 1.38 times, where the target is 1.3. **The first answer misses its 5 s, and took three times as long with five times the data,** which this design was meant to prevent. That was [traced later](two-slow-first-branches.md).
A try at twice the size gave no figure, since we had allowed only 200 s for a whole run.
