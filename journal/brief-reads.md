# Brief scans run on the loop

**The problem.** An application's mix of three reads by key, two ranges of 20 rows and two joins ran at a fifth of PostgreSQL's rate, where the aim is half.
In a profile of the shards' nodes, the reading threads spent 11% of all time in sleeping and waking, and 26% in reading, much of that on processor caches that the change of thread had left cold.

| option | verdict |
| --- | --- |
| Run a scan's first rows on the loop | [Rejected before](scan-priorities.md), since a range may hold any number of tombstones |
| **The same, with the store counting what it passes** | Chosen. It keeps to the block cache, and gives up after 400 steps or 64 skipped entries in one, whichever reader hides them. A plan that often fails is tried once in 32 runs |
| Look an index's rows up with RocksDB's MultiGet | Built, in "Answer brief scans on the loop, and look an index's rows up in batches", and taken out. See below |
| **Look them up singly, and on a cold store fetch a batch's misses side by side** | Chosen |
| Keep iterators, snapshots or readers between runs | Not built. Together they are about 5% of the shards' time, and a kept iterator pins files |

Statements that lock still search off the loop. A join within one shard key was [one request](linked-reads.md) already, and now also runs on the loop.

## Measured

Two shards of three replicas and a gateway, on three cores of a busy machine, with 64 connections and Zipf accounts. Processor time of the shards' and the catalog's nodes for each read, in µs. Only this change differs, and it still had MultiGet:

| | before, two runs | after, one run | the gateway, after | PostgreSQL in all |
| --- | --- | --- | --- | --- |
| by key, which did not change | 97; 61 | 75 | 61 | 34 |
| 20 rows by the primary key | 193; 184 | 94 | 66 | 36 |
| 20 rows by an index | 390; 320 | 166 | 84 | 36 |
| a join | 272; 202 | 140 | 84 | 44 |
| the mix | 184; 168 | 103 | 70 | 42 |

The mix went from 10,500 and 10,900 to 15,000 a second, against PostgreSQL's 53,000 to 66,000.

Then `scripts/short-reads` alternated the final code, which also has the gateway's sessions on its network thread, with the code before both. The machine's load average was 100 to 280, and pgbench shared its cores. Thousands a second:

| | before | after | PostgreSQL |
| --- | --- | --- | --- |
| by key | 14.1; 11.7; 13.5 | 15.6; 12.1; 16.9 | 33 to 66 |
| 20 rows by the primary key | 8.9; 6.3; 7.3 | 13.1; 10.0; 11.5 | 34 to 48 |
| 20 rows by an index | 5.4; 4.6; 5.4 | 10.0; 7.7; **5.1** | 28 to 48 |
| a join | 4.9; 5.7; 8.9 | 10.5; 7.2; **5.9** | 32 to 49 |
| the mix | 9.3; 8.9; 9.5 | 11.4; 9.2; **8.6** | 35 to 54 |

Those runs show a gain for ranges, and none beyond the noise for the mix. On the disk model `COLD`, one client's 20 scattered rows behind an index took a median of 36 and 21 ms before, and 12 and 9 ms after.

## A wrong guess

That MultiGet keeps to the block cache when told to, as Get and iterators do. It reads data blocks from the disk, one after another, and then caches none. Every test passed, since the simulated cold store only pretends to miss.
The disk model showed it: a repeated query was as slow as the first, and half of its waits were on the loop. By the profile it had saved about a third of the lookups of 20 neighbouring rows, and nothing on four.

## What stands in the way

**The aim of half is missed,** at a fifth to a third. It allows about 80 µs a read in all, and a read by key alone takes 115 to 150. On the shards' nodes, 45% of the time is now in running the queries, two thirds of that inside RocksDB, and no other part of it is over 2%.
The rest is messages, the confirmation of the leader, and timers. The gateway's time is mostly sockets and changes of thread.
