# The figures of 0.4.0

The README's headline was still that of 0.2.0, so its setting was run again: 0.3.0 (`a7eaf504`) and 0.4.0 (`5de2ba30`) in turn, on one machine of 32 AMD EPYC cores that ran nothing else.
[Performance](figures-before-0.6.0.md#the-cycle) has the commands. The earlier headline came from `bench peers`, and this one from `bench` on the same cores. These are all the runs, in order.
The host held none up by more than half a processor-second. Every row checked out.

| | branch, alter, merge, swap, s | cycle | settled | p99 idle, branch, alter, merge, swap, after, settle, ms | slowest write | held by the swap | load, thousand rows/s | processor-seconds of the whole run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 6.33, 11.46, 7.60, 0.13 | 25.51 | 41.4 | 4.19, 7.01, 6.37, 7.30, 32.38, 7.36, 4.58 | 33.0 | 5.1 | 330 | 553 |
| 0.4.0 | 6.23, 3.41, 3.31, 0.15 | 13.08 | 28.3 | 4.02, 7.68, 5.86, 7.20, 16.19, 6.14, 4.96 | 18.9 | 3.0 | 415 | 479 |
| 0.3.0 | 6.98, 5.35, 4.20, 0.13 | 16.66 | 32.3 | 3.89, 7.20, 6.18, 6.82, 21.12, 6.11, 5.09 | 30.2 | 2.1 | 438 | 451 |
| 0.4.0 | 7.74, 3.46, 3.10, 0.20 | 14.50 | 30.3 | 3.17, 7.23, 5.47, 6.02, 24.70, 5.54, 5.57 | 28.7 | 2.7 | 423 | 472 |
| 0.3.0 | 7.90, 4.83, 4.10, 0.13 | 16.96 | 42.4 | 4.61, 6.05, 6.91, 6.56, 21.89, 6.66, 5.57 | 44.0 | 5.5 | 418 | 505 |
| 0.4.0 | 7.16, 3.43, 3.07, 0.19 | 13.85 | 29.3 | 3.18, 7.58, 7.30, 6.43, 17.28, 6.66, 4.90 | 20.2 | 3.4 | 434 | 474 |

By medians the cycle takes 0.82 of the time, and the ranges do not overlap. The gain of 3.1 s is smaller than the spread of 0.3.0, whose first run was slow. It is all in the alter and the merge.
The first branch did not gain. It has got slower over the releases: 6.13 million rows/s in one run of 0.1.0, 1.7 to 2.0 in 0.2.0, and 1.3 to 1.6 here, on another machine. That run of 0.1.0 had a cycle of 13.1 s, as short as today's best.
The swap phase is 20 to 70 ms longer than in 0.3.0. Write p99 in the phases is about the same, and its ratio to idle is worse, since idle is lower.

## Again, with three replicas and the baseline

The baseline (`f57480c`), 0.3.0 (`a7eaf504`) and 0.4.0 (`4493f262`) then ran in turn, each with one replica and with three, three times over. The release's last fixes came after that commit.
[The manual](figures-before-0.6.0.md#the-cycle) has every run's phases, in place of the better figures above. These are the medians and ranges of the cycle, in seconds.

| replicas | baseline | 0.3.0 | 0.4.0 | against the baseline | against 0.3.0 |
| --- | --- | --- | --- | --- | --- |
| one | 20.7 (20.6-21.7) | 18.5 (16.6-19.7) | 15.4 (13.8-20.7) | 0.74 | 0.83 |
| three | 64.8 (61.9-74.5) | 40.0 (31.9-61.0) | 34.5 (27.8-41.5) | 0.53 | 0.86 |

The host held up the three rounds of the older versions by 202, 2 and 3 processor-seconds, and those of 0.4.0 by 15, 190 and 0.5. The gain on 0.3.0 is no larger than its spread, though with one replica it repeats the 0.82 above.
With three replicas, the alter and the settling are shorter in every run. The first branch takes 13 s where 0.3.0 took 6 to 9, which was [traced later](two-slow-first-branches.md#three-replicas). Branch and alter together are about as long as before.
The [slower merge](slower-merge.md) that we had feared did not show.

## Not measured

The peers, and the other sections of the page. Their commits were:

| section | commit |
| --- | --- |
| Builds in 0.4.0 | `09c198ae`; the later build is `6b8813a2` |
| Many shards on a node | `4f3657c` |
| Transfers, clean restarts, a restarted leader | `eb725bd` |
| A restarted gateway | `4dd4062` |
| Bulk statements | `e7ba5a32`; two clusters on one disk at `721d3a40` |
| Joins and scans | `7118beb8` |

The sections below are past runs, as the page gave them. [Earlier measurements](earlier-measurements.md) has those of 0.1.0.

## The cycle of 0.2.0 on 32 cores

```sh
./anabranch up --shards 4 --replicas 3
./anabranch bench --rows 5000000 --warm-up 20 --idle 10
```

Both clusters and 1,000 writes/s shared the cores and the disk. The two commits ran in turn. The host held up 0.1.0's second and third runs by
105 and 40 processor-seconds, and those of 0.2.0 by 35 and 18.

| | `9659cb2` | 0.2.0 (`e15fe2a`) |
| --- | --- | --- |
| branch, s | 2.4, 1.9, 1.8 | 1.4, 1.2, 1.4 |
| alter, s | 4.0, 6.5, 5.2 | 2.0, 2.1, 1.9 |
| merge, s | 3.3, 4.3, 3.9 | 3.0, 3.2, 3.0 |
| swap, s | 0.22, 0.29, 0.23 | 0.13, 0.14, 0.19 |
| **the cycle**, s | 10.0, 12.9, 11.0 | 6.4, 6.7, 6.5 |
| settled, s from its start | not reported | **43**, 21, 18 |
| write p99 when idle, ms | 3.7, 4.6, 4.1 | 3.6, 4.1, 4.0 |
| in branch | 12.2, 11.5, 10.2 | 9.2, 9.5, 9.5 |
| in alter | 11.6, 42.0, 18.8 | 9.2, 10.9, 9.6 |
| in merge | 11.5, 27.9, 21.8 | 9.5, 11.4, 9.9 |
| slowest write, ms | 21, 87, 115 | 20, 29, 33 |

The phases of 0.2.0 end before the other replicas have filled in, and its swap phase ends before the branch adopts the change. *Settled* includes both. In some runs
it takes about 30 s more after the last build, while [production compacts the old table away](settling.md). Since 0.3.0 it also includes freeing a seed's files, which takes about 20 s.

## Beside the peers, 0.1.0 and the baseline

```sh
./anabranch bench peers --replicas 3 --server-cores 0-7 --load-cores 8-11 --warm-up 20 --idle 10 --mysqld /opt/mysql/bin/mysqld
```

Each system had 8 cores and 10 million rows. Anabranch had 4 shards in each cluster, and both clusters shared the cores. 0.2.0 (`4f3657c`), 0.1.0 (`9659cb2`)
and the baseline (`f57480c`) ran in turn on one machine. **The peers' figures are from an earlier run** on a machine of the same kind: PostgreSQL 15.20 with pg_repack 1.4.8, which
only rebuilds the table, and pt-online-schema-change 3.2.1 on MySQL 9.6.0.

| one replica | 0.2.0 | 0.1.0 | baseline | peer | target |
| --- | --- | --- | --- | --- | --- |
| the cycle, s | 26.8, 18.9, 14.8 | 13.1 | 21.6 | | |
| merge, million rows/s | 1.08, 1.81, 2.42 | 1.87 | 1.29 | pg_repack 0.38, 0.78, 0.78 | four times: **missed** |
| | | | | pt-online-schema-change 0.068 | 20 times: **missed** in one run |
| first branch, million rows/s | 1.69, 1.95, 1.68 | 6.13 | 3.92 | pg_basebackup 1.94, 2.02, 1.93 | twice: **missed** |
| catching up, thousand changes/s a shard | 131 | | | logical replication 31, 29, 30 | 5 times: **missed** |
| slowest write at the swap with a 10 s transaction open, ms | 17, 17, 17 | 16 | 31 | pg_repack 9,044, 9,044, 8,978; pt-online-schema-change 1,016 | under 30: met |
| write p99 when idle, ms | 3.4, 4.4, 3.7 | 16.5 | 4.4 | PostgreSQL 1.8, 1.1, 1.1; MySQL 21 | |
| in the first branch | 5.8, 6.2, 6.4 | 8.9 | 9.2 | pg_basebackup 114, 44, 71 | 1.25 times idle: **missed** |
| in the merge | 6.9, 5.4, 6.1 | 12.5 | 9.9 | pg_repack 26, 62, 52; pt-online-schema-change 16 | 1.25 times idle: **missed** in two runs |

| three replicas | 0.2.0 | 0.1.0 | target |
| --- | --- | --- | --- |
| the cycle, s | 32.7, 27.3 | 35.3 | |
| merge, million rows/s | 0.55, 0.72 | 0.87 | twice pg_repack: **missed** |
| first branch, million rows/s | 2.49, 1.95 | 2.34 | |
| slowest write at the swap, ms | 65, 41 | 18 | under 30: **missed** |
| write p99 when idle; in the merge, ms | 3.5, 3.9; 14.8, 8.0 | 3.5; 20.9 | 1.25 times idle: **missed** |

With one replica, the cycle of 0.2.0 is slower than 0.1.0's and its writes are quicker. The [budget](../docs/storage.md#how-it-stays-out-of-the-way) rests when commits slow by
about a millisecond, even beside idle cores. With three replicas the machine is full. [The journal](one-budget.md#short-builds-on-a-large-machine) has both causes.
On two cores, 0.1.0 did 1.05 times pg_repack's speed and on one 0.22. 0.2.0 was not run there.

## Joins and scans

`scripts/query-speed` as of b8eb2e87: two shards of three replicas, PostgreSQL 15 and pgbench on the same eight cores. Three alternating runs, of two seconds for each figure, on nodes that were a minute old and had just been loaded. Queries a second:

| query | clients | at b8eb2e87 | at 7118beb8 | PostgreSQL, beside the latter |
| --- | --- | --- | --- | --- |
| an invoice by key | 1 | 1,393; 882; 1,508 | 709; 1,273; 1,231 | 4,618; 5,615; 6,086 |
| with its customer and five lines | 1 | 548; 552; 721 | 582; 819; 1,091 | 4,914; 4,927; 6,133 |
| 20 invoices, each with a subquery over its lines | 1 | 81; 79; 87 | 318; 373; 691 | 2,809; 2,868; 4,367 |
| a filter and a sum over a million rows | 1 | 3.1; 2.5; 2.6 | 5.8; 6.7; 8.5 | 19; 23; 24 |
| the same | 8 | 5.6; 4.7; 5.9 | 11; 13; 17 | 50; 57; 79 |

The join meets its target of twice the time of a read by key. The scan **misses** its target of half of PostgreSQL's rate, partly because scans [leave cores to writers](scans-from-files.md).
