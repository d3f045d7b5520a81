# Two slow first branches, traced

A small table [first answered after 10 s](tables-by-demand.md#the-crowded-cycle-against-the-standard-one) beside 12.5 million rows, and with three replicas a first branch [took 13 s](figures-of-0.4.0.md#again-with-three-replicas-and-the-baseline). **Neither is mended.**

We ran `branch create` and one read on four shards, under 1,000 writes/s. Twice a second we sampled the lent and the received folders and each node's grant and pace, and in two runs we took thread dumps.
The load, the sampler and other jobs shared the 8 cores and the disk, so the shares tell more than the totals.

## The small table

One replica and the crowded tables. These are four first branches on one cluster, each after the last was dropped. Unlike the benchmark, they did not wait for production to settle.

| Seconds since the load | 30 | 120 | 165, with dumps | 220 |
| --- | --- | --- | --- | --- |
| The last checkpoint is lent, s | 7.2 | 9.3 | 12 | 6.6 |
| `branch create` returns | 10.2 | 11.7 | 20.4 | 12.0 |
| The small table answers | 19.3 | 19.7 | 22.9 | 13.2 |
| A shard's head, MB of 235 to 301 | 24-26 | 28-30 | 32-141 | 84-124 |

- **The export takes about a quarter of a second for each column family.** RocksDB's checkpoint took 1 to 3 s. `Export` then took 4 to 5 s to link a shard's 17 to 19 families one by one, and the dumps found it in `createColumnFamilyWithImport`.
  The standard table needs three families. So this part grows with the number of large trees, and not with their bytes. A bare program took 12 to 62 ms for such an import of three tiny files, and we do not know what makes the difference.
- **The small table lay in a family of 110 to 128 MB.** The shared family still held large tables, whose [moves](own-families.md) went on for three minutes after the load, and the old copies of those that had moved.
  `Export` weighs a family by its live trees. So at first the shared family was no part of the head, and a table of 2,500 rows waited for half of the seed. Later it counted as small, and took its garbage into a head that should have 32 MB.

We had guessed at the checkpoints and at a fresh load in the head. Both were near, but the flush is the lesser part of the first, and the longest waits came when the load was *not* in the head.
Weighing families by their files would shrink the head, and leave the small table waiting as long. It would take a family for tables that stay small, and an export that links a part only when it is asked for. Neither was built.

## Three replicas

10 million rows, or 150 MB a shard. The branch nodes were restarted before each run, and the first three kinds ran in turn.

| Seconds until `charges` answers | Runs |
| --- | --- |
| As it was | 14.5, 10.5, 13.4 |
| With the count below mended (not kept) | 12.8, 12.8, 15.7 |
| That, and no rehearsal at the copy's start, as in 0.3.0 (not kept) | 12.3, 10.5 |
| That, and receiving at half its price (not kept) | 11.5, 14.7, beside a compilation |

**The copy runs at the budget's floor.** Under 15% of the cores were idle, so each node was granted a tenth of 8 processors, divided by three nodes: 0.27, which buys 36 MB/s. We saw that rate.
Four leaders on three nodes put two on one, and each of those got 18 MB/s. So about 2.5 s go to checkpoints, 9 to that node's 300 MB, and 1 to the last join. With one replica the floor is 0.8 for all four, which would be 5.6 s.
Nearly every shard also tried a second lender, found the same rate, and paid 14 to 28 MB of its grant for that.

We had suspected the rehearsal, but leaving it out gained nothing that these runs show. Half the price did not either, on a machine that had grown busier, and its cost to writes was not measured.
0.3.0 had the same floor and price. By reading, its grant sank to the floor by at most 5% a step where only the reserve was short, and today's gets there much sooner. We did not run 0.3.0, so that is a guess.
The next thing to try is to divide a machine's floor by the awaited copies on it, and not by its nodes.

## A small seed can reach the worker

The first run with three replicas, 48 s after the load and with dumps, took 53 s. The brake held the copies at 2 to 3 MB/s, ten trials followed, and three changed the lender on such readings.
A shard hands its files to the worker [past 512 MB](copies.md), but it counts every order in full: each trial, each resumed piece, and the head again before each piece. So a seed of 147 MB passed that mark.
Its streams then spent 27 s in a cold worker, beside a rehearsal and with no idle core. We tried counting a folder once in `FileTransfer`, when it has been copied (a2c93e71).
No run of the table reached the mark, with or without the change, so they show no gain from it, and the slow run was not repeated. So it was left out of this release.
