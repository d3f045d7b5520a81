# What the fixes of 0.5.0 cost

70dcf0bd and e8f4b5b4 ran in turn, three times each, on one machine of 32 cores, with four shards of three replicas. All fixes were timed together, and none by itself.

## Statements

`pgbench -n -c8 -j8`, 5 s to warm up and 3 s measured, on 10,000 rows with keys from `random_zipfian(1, 10000, 1.01)`. Answers were not checked. Figures are statements a second, in the order of the runs.

| statement | what might cost | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- |
| update by key, prepared | counting a row's work | 3,286, 3,558, 3,627 | 3,379, 3,888, 4,043 |
| select by key, prepared | columns' numbers | 7,214, 7,897, 7,836 | 7,614, 8,279, 8,667 |
| the same, parsed each time | confirming its plan | 7,255, 7,879, 7,877 | 7,847, 7,880, 8,564 |
| insert with a serial and a foreign key | confirming the block | 3,484, 3,876, 3,747 | 3,784, 3,794, 4,291 |
| sum of 21 keys across shards | its instant | 2,750, 2,891, 2,925 | 2,791, 3,026, 3,280 |
| join across shards | a round trip for its instant | 2,144, 1,971, 2,091 | 1,845, 2,085, 2,242 |
| joined update | the same | 744, 692, 777 | 717, 701, 746 |
| login | a second look at the users | 291, 279, 282 | 286, 284, 311 |

We expected the join to lose a round trip's worth. Its worst run is 14% under its neighbour, but the medians agree. Both builds sped up from run to run, so nothing here is a gain. On loopback a round trip is nearly free, and between machines it is not. That was not measured.

## The cycle

`anabranch bench --shards 4 --replicas 3 --rows 3000000 --warm-up 8 --idle 4 --settle 5` took 28.3, 18.8 and 18.6 s on 0.4.0, and 7.7, 14.5 and 9.0 s on 0.5.0. Every row was right in all six, and no write took over 167 ms.
The host was so busy that the machine's cores waited 400 to 960 s in each run. No fix speeds up a build, so the difference is probably the host's, and these runs could not show a small cost.

## The later fixes

fbabee7b was timed in the same way, with two gateways and nodes of 2GB. The tables of the last five rows had a million rows.

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| update by key under a check, a second | 3,660, 3,475, 4,226 | 3,798, 3,884, 3,536 |
| the same, while the other gateway reads across shards | 3,301, 3,251, 3,636 | 3,323, 3,189, 3,200 |
| select by key | 7,654, 8,101, 8,753 | 8,142, 8,437, 7,434 |
| insert with a serial and a foreign key | 3,582, 3,774, 4,220 | 3,612, 4,053, 3,619 |
| join across shards | 2,273, 2,602, 3,008 | 2,399, 2,625, 2,445 |
| joined update | 812, 858, 1,008 | 822, 857, 822 |
| **backfill of 300,000 rows, s** | 35.4, 33.8, 30.9 | **49.6, 45.3, 48.4** |
| merge that rewrites a column, s | 2.6, 1.8, 2.0 | 2.5, 2.5, 1.9 |
| its revert, s | 0.7, 0.6, 0.6 | 0.6, 0.6, 0.6 |
| first base of a backup to a folder, s | 6.9, 6.6, 6.7 | 6.6, 6.7, 6.6 |
| restore, s | 1.2, 1.1, 1.2 | 1.2, 1.1, 1.1 |

Only the backfill is slower beyond the noise, by about 40%. Each batch now names its keys, and looks for keys that changed. We did not time those apart.

## Not measured

| fix | cost, by reading |
| --- | --- |
| Only cheap shadows are kept current for a revert | A revert with a costly way back scans or copies its table |
| Build records have a checksum | Until `upgrade finish`, a resumed build reads all its files back |
| Reads are linked only under a constant `LIMIT` | Other queries within one shard key go read by read |
| A load into a branch with many own rows looks up each key | A lookup for each row |
| Backups, restores and branches of the past share a pool of pages | Fewer shards work at once on a small heap |
| A backup checks for a second writer | It resumes 5 s later after a change of the catalog's leader, and makes three more reads a round |
| A new replica votes only with its data | About 300 ms for each move |
| A block of a sequence is confirmed every 2 s | Draws wait while shard 0 is down for longer |
| A transaction under way sees a sequence's `RESTART` | One more round trip for a statement whose default draws from a named sequence |
| Guards of stacked migrations | Beside a tool's history, a branch's DDL lists its effects twice, and may run one more diff |

## Confirming the order of commits

4253728d was timed against 70dcf0bd with two gateways and nodes of 2GB, on 16 cores. Other clusters had the other 16. `pgbench -n -c8 -j4 -M prepared` warmed up for 7 s and measured 4, with uniform keys.

| statements a second | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| update by key | 3,010, 3,055, 3,094 | 2,588, 3,220, 3,393 |
| select by key | 7,426, 7,874, 7,933 | 6,658, 7,294, 8,202 |
| insert with a serial | 2,839, 3,321, 3,097 | 2,266, 2,857, 3,140 |
| update under an index on `lower(email)` | 2,847, 3,626, 3,025 | 2,687, 2,834, 3,408 |
| **sum of 21 keys across shards** | 2,695, 2,694, 2,749 | **2,152, 2,463, 2,358** |
| **the same, while both gateways write** | 1,147, 1,266, 1,314 | **544, 759, 825** |
| those writes, both gateways together | 4,314, 5,227, 5,150 | 3,381, 4,712, 5,139 |

A query across shards loses an eighth of its rate, and 40% beside writes through two gateways. That pays for [the order of commits](bugs/slow-query-sees-a-later-commit-without-the-earlier.md). The other rows overlap.

At 6583c879, `anabranch bench --shards 4 --replicas 3 --rows 5000000 --warm-up 5 --idle 3 --settle 15` made its first branch in 1.8, 1.6 and 2.0 s, against 5.4, 1.4 and 1.6 on 0.4.0. The cycle took 11.9, 9.8 and 10.3 s, against 18.9, 9.1 and 10.6. Every row was right. The first pair met a busy host.

## The last fixes

bff529c1 and 70dcf0bd ran in turn on 32 cores. The first four rows are from `anabranch bench --shards 1 --replicas 1 --rows 16000000 --warm-up 3 --idle 2 --settle 3`.
The others ran in `psql` on four shards of three replicas, after one or two rounds to warm up.

| seconds | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| first branch | 5.4, 5.6, 3.9 | 4.5, 4.4, 4.8 |
| alter on the branch | 4.2, 5.3, 3.0 | 4.6, 4.6, 4.8 |
| **merge** | 4.3, 3.1, 3.0 | **6.3, 6.4, 5.8** |
| **its swap phase** | 0.15, 0.13, 0.14 | **1.5, 1.5, 1.3** |
| **`COPY` of 500,000 rows that leaves out a serial column** | 1.32, 1.18, 1.29 | **1.63, 1.49, 1.58** |
| **3,000 statements of `nextval` on a branch** | 4.9, 4.4, 4.6 | **8.2, 6.7, 7.3** |

With one replica, a large merge takes twice as long. By reading, two fixes add to that, and we did not time them apart: a lone replica checks its new files before the swap, and a build's reads past the page cache take turns at the disk.
The longer swap phase held no write for over 43 ms. Such a `COPY` takes a quarter longer, and now reads the schema for each batch. On a branch `nextval` takes 60% longer, with a round trip that asks whether the branch is locked.
