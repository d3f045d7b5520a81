# Figures from before 0.6.0

This was the manual's page on performance until 0.6.0 was [measured as a whole](old-and-new-in-turn-0.6.0.md). It is kept as it stood. Each section says which code it is of.
Those on bulk statements, on branches that rewrite one table and on masks are of development builds of 0.6.0.

On 8 cores, the standard cycle on 10 million rows takes 14 to 21 s with one replica, and 28 to 41 s with three. By medians that is about 0.85 of the time of release 0.3.0, but their ranges overlap.
The goals of 8 and 14 s are **missed**, and so is that of a write p99 within 1.25 times idle.
A single write costs more than in PostgreSQL, and a `COPY` about the same. [Scale](../docs/scale.md) has the runs on many machines.

Only [the cycle](#the-cycle) was measured again for the release of 0.4.0. **Every other figure is of earlier code**, and its section says which.
Unless a section says otherwise, figures are from a virtual machine with 32 AMD EPYC cores, 125 GB and one virtual disk, and each cell lists
every run in order. [Running the benchmarks](../docs/benchmarks.md) describes the standard table, its change, the load and the peers' tuning.
[The journal](figures-of-0.4.0.md) has the commits and past runs.

## The cycle

```sh
taskset -c 0-7 ./anabranch up --shards 4 --replicas 1
taskset -c 8-11 ./anabranch bench --rows 10000000 --rate 1000 --warm-up 20 --idle 10
```

Both clusters shared 8 cores and the disk. The [baseline](baseline.md), 0.3.0 and 0.4.0 ran in turn on a machine that ran nothing else, each time on a new cluster. No request failed, and every row checked out.
The host held up the second runs of 0.4.0 by 190 processor-seconds, and the first runs of the other two by 202.

| one replica | 0.4.0 | 0.3.0 | baseline | target |
| --- | --- | --- | --- | --- |
| branch, s | 6.7, 4.9, 7.5 | 6.5, 7.2, 5.7 | 3.7, 2.4, 2.7 | |
| alter, s | 4.3, 9.0, 3.4 | 5.6, 7.1, 7.9 | 10.1, 10.6, 10.6 | |
| merge, s | 4.2, 6.6, 2.7 | 4.3, 4.0, 5.9 | 6.6, 7.6, 8.2 | |
| swap, s | 0.23, 0.24, 0.18 | 0.12, 0.13, 0.11 | 0.16, 0.14, 0.15 | |
| **the cycle**, s | 15.4, 20.7, 13.8 | 16.6, 18.5, 19.7 | 20.6, 20.7, 21.7 | 8: **missed** |
| settled, s from its start | 28, 30, 29 | 32, 39, 52 | not reported | |
| write p99 when idle, ms | 4.5, 11.3, 2.8 | 3.9, 3.7, 4.2 | 4.7, 3.5, 3.9 | |
| in the branch | 7.4, 15.1, 7.3 | 7.2, 6.0, 6.6 | 11.5, 10.0, 9.5 | 1.25 times idle: **missed** |
| in the alter | 6.8, 40.2, 6.3 | 6.6, 6.2, 5.5 | 7.8, 7.3, 8.6 | the same: **missed** |
| in the merge | 7.9, 19.6, 6.4 | 6.9, 6.7, 5.8 | 8.6, 10.1, 8.4 | the same: **missed** |
| slowest write, ms | 35, 92, 22 | 19, 30, 23 | 34, 66, 37 | |

| `--replicas 3` | 0.4.0 | 0.3.0 | baseline | target |
| --- | --- | --- | --- | --- |
| branch, s | **12.6, 13.6, 12.9** | 9.5, 7.5, 6.2 | 10.4, 6.4, 7.4 | |
| alter, s | 4.0, 8.4, 6.4 | 13.4, 10.6, 11.5 | 32.6, 31.9, 40.0 | |
| merge, s | 11.1, 19.3, 15.0 | 38.0, 13.7, 22.1 | 21.6, 23.4, 26.7 | |
| swap, s | 0.21, 0.20, 0.23 | 0.18, 0.14, 0.13 | 0.20, 0.26, 0.38 | |
| **the cycle**, s | 27.8, 41.5, 34.5 | 61.0, 31.9, 40.0 | 64.8, 61.9, 74.5 | 14: **missed** |
| settled, s from its start | 68, 79, 70 | 169, 96, 96 | not reported | |
| write p99 when idle, ms | 3.4, 4.6, 3.2 | 4.2, 3.1, 3.4 | 4.5, 4.7, 3.3 | |
| in the branch | 10.3, 17.9, 11.6 | 7.4, 7.9, 7.7 | 43.3, 35.8, 39.7 | 1.25 times idle: **missed** |
| in the alter | 7.6, 9.9, 7.9 | 9.0, 6.8, 6.5 | 24.2, 18.4, 24.1 | the same: **missed** |
| in the merge | 6.2, 10.9, 9.7 | 20.2, 6.7, 6.4 | 38.9, 31.1, 58.9 | the same: **missed** |
| slowest write, ms | 60, 64, 48 | 50, 30, 27 | 268, 113, 250 | |

With three replicas the first branch is **slower** than in 0.3.0, and writes feel it more. On full cores its copy runs at [the budget's floor](two-slow-first-branches.md#three-replicas), 36 MB/s a node.
*Settled* includes the transaction that stays open for 10 s across the swap, and the work that the phases put off.

## Beside the peers

```sh
./anabranch bench peers --server-cores 0-7 --load-cores 8-11 --warm-up 20 --idle 10 --mysqld /opt/mysql/bin/mysqld
```

Anabranch's figures are those of the runs above. **The peers' are from earlier runs** on machines of the same kind, with as many cores, rows and writes: PostgreSQL 15.20 with pg_repack 1.4.8, which
only rebuilds the table, and pt-online-schema-change 3.2.1 on MySQL 9.6.0. The last three speeds of pg_repack are from [the next section](#builds-in-040).

| one replica | Anabranch | peer | target |
| --- | --- | --- | --- |
| merge, million rows/s | 2.40, 1.51, 3.65 | pg_repack 0.38, 0.78, 0.78; 0.90, 0.83, 0.87 | four times: **missed** in two runs, against its best |
| | | pt-online-schema-change 0.068 | 20 times: met |
| first branch, million rows/s | 1.49, 2.05, 1.33 | pg_basebackup 1.94, 2.02, 1.93 | twice: **missed** |
| slowest write at the swap with a 10 s transaction open, ms | 35, 38, 22 | pg_repack 9,044, 9,044, 8,978; pt-online-schema-change 1,016 | under 30: **missed** in two runs |
| write p99 when idle, ms | 4.5, 11.3, 2.8 | PostgreSQL 1.8, 1.1, 1.1; MySQL 21 | |
| in the first branch | 7.4, 15.1, 7.3 | pg_basebackup 114, 44, 71 | |
| in the merge | 7.9, 19.6, 6.4 | pg_repack 26, 62, 52; pt-online-schema-change 16 | |
| catching up, thousand changes/s a shard | 131, in one run of 0.2.0 | logical replication 31, 29, 30 | 5 times: **missed** |

By medians, the first branch has under half of the baseline's speed. The [budget](../docs/storage.md) rests when commits slow, even beside idle cores.

## Builds in 0.4.0

```sh
scripts/build-speed load /tmp/builds 1 7400    # or 3 replicas
taskset -c 0-7 scripts/build-speed run /tmp/builds untuned rekey five
```

Three runs of a development build of 0.4.0, with 10 million rows on four shards. Both clusters and 1,000 updates a second shared 8 cores, and the nodes had been up for only 8 s. The runs with one and three replicas overlapped on one disk.
Times include the command line, and leave out the swap. pg_repack 1.4.8 ran before them, alone on 8 cores under the same load, and rebuilt a table of the same shape in 11.1, 12.0 and 11.5 s.

| seconds | one replica | three | target |
| --- | --- | --- | --- |
| branch | 4.9, 4.5, 5.3 | 6.4, 7.5, 6.1 | |
| alter | 5.3, 4.4, 4.4 | 17.0, 9.4, 11.3 | |
| merge | 4.5, 3.9, 4.1 | 12.5, 10.5, 13.6 | |
| together | 14.7, 12.8, 13.8 | 35.9, 27.4, 31.0 | 8; 14: **missed** |
| the merge's speed against pg_repack's, by medians | 2.8 | 0.9 | 5; 2: **missed** |

On a busy host the same merges took two to three times as long. On a quiet one, [later code merges about as fast as this](slower-merge.md).

The other changes were then built on a branch of one replica, with no writes. Processor time is the worker's, with its compiler.

| change | seconds | µs a row | target |
| --- | --- | --- | --- |
| The standard one, as above | | 1.3, 1.3, 1.1 | |
| A new primary key | 7.1, 7.0, 7.1 | 3.4, 3.4, 3.3 | 2.5: **missed** |
| A new column and five indexes | 9.1, 9.4, 8.4 | 3.8, 4.1, 3.7 | 3.5: **missed** |
| 2 million rows of about 140 bytes: a wider `numeric`, a column from `jsonb`, an index on `lower` | 6.9, 6.9, 7.6 | 11, 11, 13 | half the standard MB/s: **missed**, at about a fifth |

## Many shards on a node

```sh
./anabranch up --shards 48 --replicas 3
./anabranch bench --warm-up 20 --idle 8 --threads 8
```

One run of 0.2.0, with 10 million rows on three nodes in each cluster. The cycle took 12.3 s, and the slowest write 78 ms. Write p99 was 4.6 ms when idle, 14 in the branch,
20 in the alter and 35 in the merge. The goal of the same p99 as with four shards, 9 to 11 ms in that version, is **missed**.

## What a write costs

```sh
scripts/write-cost /tmp/cost 0-1 0-3 2-3 0-3 --memory 1GB --seconds 4 --warm-up 45 --distance 3 mix@912 mix@912 mix@912 update@729 update@912+kill-leader
```

Single rows on one shard of a development build of 0.4.0, whose three replicas are 3 ms apart, on four cores of a busy AMD EPYC virtual machine. The leader has two processors, so it [batches](../docs/replication.md).
*All* includes the gateway and three catalog nodes. The mix is 72% updates, 20% reads and 8% transactions, and its ranges cover three windows of one run.

| for each operation | leader's packets | leader, µs | gateway, µs | all, µs | mean, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| The mix, 912 a second | 2.4-2.5 | 359-376 | 289-307 | 1,111-1,215 | 9.8-10.6 | 31-32 |
| Updates, 729 a second | 2.6 | 386 | 257 | 1,244 | 7.8 | 12 |

The mix meets its target of 2.6 packets, and **misses** that of 750 µs in all. A killed leader held updates for 385 ms.
The journal has [what batches gain and cost](batches-by-backlog.md), [the comparison with 0.3.0 and PostgreSQL](prompt-or-thrifty.md), and [where the time goes](fewer-steps-in-a-write.md).

## Transfers

```sh
WARM_UP=30 WINDOW=4 scripts/transfers /tmp/transfers anabranch postgresql
```

A transfer updates two of 100,000 rows between `BEGIN` and `COMMIT`. Anabranch, in a build from before 0.3.0, had four shards of three replicas, and PostgreSQL 15 one synchronous standby,
each alone on the 32 cores. Three runs, with the sums checked. The host held up the first by 29 processor-seconds, and the others by 6 and 7.

| load | a second | p99, ms | PostgreSQL: a second | p99, ms |
| --- | --- | --- | --- | --- |
| one client | 234, 284, 313 | 7.8, 6.6, 7.5 | 873, 949, 1,024 | 1.6, 1.6, 1.4 |
| 64 clients | 4,361, 5,664, 5,441 | 41, 44, 42 | 19,140, 19,222, 19,835 | 5.6, 5.6, 5.2 |
| 16 clients, Zipf keys | 1,954, 2,244, 2,221 | 20, 17, 18 | 3,989, 4,118, 3,957 | 38, 36, 39 |
| 16 clients, one [hot row](../docs/transactions.md), updated last | 1,139, 1,394, 1,359 | 21, 18, 18 | 924, 947, 931 | 73, 70, 69 |
| the same, updated first | **657, 772, 805** | 33, 31, 25 | 826, 893, 867 | 80, 76, 76 |

The goal for a hot row is 1,000 a second, and no fewer than PostgreSQL. It is met with the row updated last, and **missed** with the row first.

## Clean restarts

```sh
WARM_UP=36 scripts/transfers /tmp/restarts restarts
```

The three production nodes of four shards were restarted in turn under 1,500 writes/s, on 24 cores and in a build from before 0.3.0. A third of the writes were transfers, and the hottest row had a tenth of all.
Each was timed from when it was due, and none failed.

| slowest write, ms | first run | second | third | goal |
| --- | --- | --- | --- | --- |
| in the restart of each node | 29, 40, 48 | 43, 23, 43 | 30, 28, 27 | 100: met |

The goal is **missed** where nodes share a machine that has no core to spare, as in [the fault runs](../docs/guarantees.md).

## A new node's first minute

```sh
WARM_UP=45 WINDOW=20 RESTART=production-gateway scripts/first-minute /tmp/first
WARM_UP=36 RESTART=production-1 scripts/first-minute /tmp/first
```

One shard of three replicas and its gateway took 750 writes/s, in builds from before 0.3.0. The gateway's window is its first 20 s, on six cores. The shard node's is the minute from the stop of the
leader, on eight cores, beside a warm window that was cut to 12 s. It [leads again only once it is warm](../docs/replication.md).

| | p99, ms | slowest write, ms |
| --- | --- | --- |
| a warm gateway | 3.9, 4.1, 5.3 | 10, 10, 28 |
| a restarted one | 4.9, 5.4, 5.4 | 18, 19, 22 |
| a warm leader | 6.7, 7.3, 5.8 | 20, 17, 11 |
| a restarted one | 7.3, 7.4, 6.6 | 29, 30, 39 |

The goal of twice the warm p99 is met there, without TLS or transactions. A cluster that has just started **misses** it, since no node is warm.

## A busy shard's new leader

```sh
scripts/new-leader /tmp/handover warm capacity handover --rows 1000000
scripts/new-leader /tmp/cycle warm capacity cycle --rows 1000000
scripts/new-leader /tmp/start start --busy 2 --start-rate 800 --rows 1000000
```

One shard's three replicas have two cores each, without TLS. The first two runs take 60% of its capacity, which is 7,800 to 10,100 operations a second. [The method](compiling-without-guesses.md#the-result) has the rest.

| | slowest operation, ms | goal of 300 |
| --- | --- | --- |
| a handover to a replica that never led | 209, 75, 266 | met |
| branch and alter | 83, 57, 63 | met |
| the merge | 716, 682, 672 | **missed** |
| a cluster's first seconds, on cores that are busy with other work | 1,208, 2,402, 722 | **missed** |

## Bulk statements

```sh
scripts/copy-speed /tmp/copy 1000000,sorted,100,plain,1 500000,shuffled,100,unique,1
```

`\copy` into one shard of three replicas that has just started, and into PostgreSQL 15 with a synchronous standby, on the same 8 cores of a virtual machine whose other cores were busy. Two runs:

| thousands of rows a second; rows of 100 bytes with one more index | Anabranch | PostgreSQL |
| --- | --- | --- |
| 1 million, sorted | 81, 100 | 177, 220 |
| 1 million, shuffled | 93, 99 | 116, 132 |
| 1 million, sorted, in 170 parts, four at a time | 226, 235 | 485, 505 |
| 500,000, shuffled, and the index is unique | 71, 73 | 128, 136 |
| 500,000, sorted, with a foreign key | 120, 124 | 97, 110 |
| 150,000 of 1 KB, shuffled, with no index | 14, 22 | 40, 50 |

The goal of PostgreSQL's rate is **missed**, but for the foreign key. Three replicas do the work, and [each writes a large transaction twice](bulk-loads.md#three-replicas-beside-postgresql). A load also gives way to other writes.

`scripts/bulk-work` runs such statements on one shard of three replicas with `memory = 1GB`, beside 200 updates a second of other rows of
the same table. These are single runs on a virtual machine of 8 cores, from before [loads became quicker](bulk-loads.md#one-large-copy).

| statement | seconds | other writes: p99, slowest, ms | with a merge of three indexes `ready`: seconds | slowest |
| --- | --- | --- | --- | --- |
| `\copy` of 952 MB | 160 | 11, 32 | 177 | 40 |
| `UPDATE` of 5 million rows | 48 | 10, 31 | 115 | 56 |
| `DELETE` of 300,000 rows of 1 KB | 5.4 | 12, 24 | 12 | **105**, where the goal is 100 |

In a later build, still before 0.3.0, with two such clusters on one disk, that `\copy` took 118, 114 and 110 s. The other writes' p99 was 29, 30 and 76 ms, and the slowest took **126**, 61 and **577**, so the goal of 100 ms is
**missed**. Those runs were stopped after 285 s, in the `UPDATE`, or with a merge still in the `\copy`. So both were slower than in the table.
In one run with four clusters on one disk, the three statements took 143, 179 and 33 s, and every answer was right. Other writes waited up to **120, 815 and 1,342 ms**. With a merge
the `\copy` took 458 s and held one for **2,635 ms**, and the run was stopped in the `UPDATE`. The cause is not traced.

## Joins and scans

`scripts/query-speed` on a development build of 0.4.0: two shards of three replicas, PostgreSQL 15 and pgbench on the same eight cores. Three alternating runs, of two seconds for each figure, on nodes that were a minute old and had just been loaded. Queries a second:

| query | clients | Anabranch | PostgreSQL |
| --- | --- | --- | --- |
| an invoice by key | 1 | 709; 1,273; 1,231 | 4,618; 5,615; 6,086 |
| with its customer and five lines | 1 | 582; 819; 1,091 | 4,914; 4,927; 6,133 |
| 20 invoices, each with a subquery over its lines | 1 | 318; 373; 691 | 2,809; 2,868; 4,367 |
| a filter and a sum over a million rows | 1 | 5.8; 6.7; 8.5 | 19; 23; 24 |
| the same | 8 | 11; 13; 17 | 50; 57; 79 |

The join meets its target of twice the time of a read by key. The scan **misses** its target of half of PostgreSQL's rate, partly because scans [leave cores to writers](scans-from-files.md).

`scripts/short-reads` times an application's reads by key, short ranges and joins beside PostgreSQL with a synchronous standby. Their mix runs at [a fifth to a third of its rate](brief-reads.md), and **misses** the target of half.

## Branches that rewrite one table

```sh
taskset -c 0-7 ./anabranch bench --shards 1 --replicas 1 --rows 4000000 --rate 730 --warm-up 2 --idle 1 --settle 0 --branches 25
```

Three runs on a quiet EPYC virtual machine. Each branch rewrites `charges` in a way of its own.

| what | measured | target |
| --- | --- | --- |
| the branch cluster's disk with one plain branch; with 24 more that rewrite, MB | 239; 236, in all three | 1.2 times: met |
| thousand changed rows a second that reach every branch after the merge, at least | 72, 72, 69 | 20: met |
| lag p99 in the worst phase, which is the merge, ms | 87, 103, 91 | 1 s: met |
| the alter phase, s | 0.76, 0.84, 0.82 | |

[The journal](no-copies.md#reads) compares their reads with those of a copy.

## Masks

`taskset -c 0-15 scripts/mask-speed`, three runs of two turns each on a quiet EPYC virtual machine. One shard of three replicas has 200,000 rows with three masked columns, one of them indexed. Lag is taken beside 3,000 writes a second to that one.

| median (range), ms | clear | masked | target: 1.25 times |
| --- | --- | --- | --- |
| lag p50 | 50.3 (49.6 to 50.9) | 52.5 (52.2 to 53.3) | met |
| lag p99 | 58 (57 to 63) | 61 (61 to 64) | met |
| a whole row by its key | 0.89 (0.84 to 0.97) | 0.70 (0.63 to 0.80) | met |
| 100 rows, clear columns | 1.03 (0.95 to 1.24) | 0.91 (0.87 to 1.13) | met |
| a scan of a clear column | 41 (36 to 54) | 49 (41 to 56) | met by the medians |
| a scan of an `email` | 52 (47 to 65) | 206 (195 to 227) | the mask's own 0.8 µs a value |
| a scan of 16 `digits` | 59 (49 to 76) | 798 (763 to 831) | the mask's own 3.7 µs a value |

## Many branches and other operations (0.1.0)

Two runs of `bench --shards 4 --branches 25`, and one of `bench wide`, with three replicas and 10 million rows, on the way to 0.1.0.

| what | measured | target |
| --- | --- | --- |
| slowest of 24 later branches, to its first answer, ms | 234, 276 | under 1 s: met |
| lag p99 under the load alone; in the merge, ms | 64, 65; 101, 78 | under 250 ms: met |
| the branch cluster's disk with 1 branch; with 25, MB | 587, 591; 589, 589 | under 1.1 times: met |
| production's cores in use with 1 branch; with 25 | 2.07, 1.98; 1.67, 1.99 | the same: met |
| `COPY` out on one connection, s | 13.7 | |
| thousand point reads/s on 16 connections: production; a live branch; a paused one | 10.9; 8.7; 13.2 | |
| a scan with a filter and a sum, in the same order, s | 2.5; 2.8; 3.1 | |
| `verify`; `pause`; `resume`; `drop`, s | 9.6; 0.06; 0.02; 0.02 | |
| creating 500 tables one by one beside a live branch, s | 155 | |
| `anabranch --version`, s | 0.23 | 0.3: met, but [**missed** over TLS](command-line-start-up.md) |

[Storage](../docs/storage.md) has a table of ten and twenty times its memory.
