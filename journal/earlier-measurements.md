# Earlier measurements

These are the runs on one machine up to `50b00ee`, as they were reported then. [Performance](../docs/performance.md) has the present figures.

Figures are from a virtual machine with 32 AMD EPYC cores, 125 GB and one virtual disk, with nothing else running in it.
The table has 10 million rows of about 100 bytes. [Running the benchmarks](../docs/benchmarks.md) describes the change, the load of
1,000 writes/s and the peers' tuning. Each cell lists every run, in order. In each cycle, every row checked out and no
request failed. Sections that name a commit were measured there, before [one budget](../docs/storage.md#how-it-stays-out-of-the-way) paced background work. It makes merges
slower where both clusters share a busy machine: [its figures](one-budget.md#what-is-left) are single runs, and the peers have not been run beside it. [Scale](../docs/scale.md) has the runs on many machines.

## Bulk statements

`scripts/bulk-work` runs each in one statement, on one shard of three replicas with `memory = 1GB`, beside 200 updates a second of other rows of
the same table. Both clusters shared one virtual machine of 8 cores. One run each; every answer was checked.

| statement | seconds | other writes: p99, slowest, ms | a tenth of the rows: seconds | slowest | with a merge of three indexes `ready`: seconds | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| `\copy` of 952 MB, 10 million rows in scattered order | 160 | 11, 32 | 8.6 | 15 | 177 | 40 |
| `UPDATE` of 5 million rows | 48 | 10, 31 | 4.8 | 17 | 115 | 56 |
| `DELETE` of 300,000 rows of 1 KB | 5.4 | 12, 24 | 0.5 | 10 | 12 | **105** |

The goal of 100 ms for other writes is missed once in the nine. Ten times the rows took ten times as long, but for the `\copy`, which took 19 times. With the merge, the mirror's three
replicas apply the same rows on the same cores. A node's peak resident memory was 1,077 MB, against 884 for a tenth of the rows, and 1,287 with the merge and its swap.

## Beside the peers

```sh
./anabranch bench peers --only anabranch,postgresql --replicas 1 --server-cores 0-7 --load-cores 8-11
```

Anabranch at `3d3041d` had 4 shards of one replica, with both clusters on the 8 cores. It ran three times, in turn with
PostgreSQL 15.20 and pg_repack 1.4.8. pg_repack only rebuilds the table, where the merge also changes and verifies it.
pt-online-schema-change 3.2.1 ran once, on MySQL 9.6.0, with `--only mysql`. Two runs without the [`EXPLAIN` setting](../docs/benchmarks.md#peers)
that it needs ended in lock timeouts, and are left out as unfair to it.

| what | Anabranch | peer | ratio | target | result |
| --- | --- | --- | --- | --- | --- |
| merge, million rows/s | 1.83, 2.36, 2.36 | pg_repack 0.38, 0.78, 0.78 | 4.9, 3.0, 3.0 | 2 | met |
| | | pt-online-schema-change 0.068 | 27, 35, 35 | 20 | met |
| first branch, million rows/s | 6.47, 7.22, 7.05 | pg_basebackup 1.94, 2.02, 1.93 | 3.3, 3.6, 3.7 | 2 | met |
| | | logical sync 0.19, 0.23, 0.25 | | | |
| catching up, thousand changes/s a shard | 111, 150, 147 | logical replication 31, 29, 30 | 3.6, 5.2, 4.9 | 5 | **missed** in two runs |
| slowest write at the swap, with a 10 s transaction open, ms | 21, 13, 15 | pg_repack 9,044, 9,044, 8,978 | | under 30 ms | met |
| | | pt-online-schema-change 1,016 | | | |

At `60d2cb5`, nine runs without the peers merged 1.43 to 2.09 million rows/s, with a median of 1.81 and a write p99 of 7 to 14 ms. Their slowest writes at the swap took 15 to 29 ms,
and **31** and **68** ms once each.
In [three alternating runs](forty-eight-shards.md#not-explained-or-not-fixed), merges had become about 7% slower since `5461dff`. The likely cause
is the compiler's settings that [halve a warm-up](warming-followers.md#how-long-it-takes).

Catching up is bound by [one thread's writes to the store](feed-costs.md#catching-up), on each shard.

### Write p99

The target is at most 1.25 times idle, and at most 5 ms. It is **missed** in every phase. PostgreSQL's idle p99 is under half
of Anabranch's, which makes its multiples larger: compare the milliseconds too.

| system | phase | write p99, ms | times idle | slowest write, ms |
| --- | --- | --- | --- | --- |
| Anabranch | idle | 3.6, 2.8, 2.4 | | 9, 8, 7 |
| | branch | 9.5, 11.1, 9.0 | 2.7, 4.0, 3.8 | 15, 15, 12 |
| | alter | 8.2, 6.6, 7.2 | 2.3, 2.4, 3.0 | 24, 11, 11 |
| | merge | 8.5, 7.2, 6.8 | 2.4, 2.6, 2.9 | 14, 13, 10 |
| | swap (300 writes) | 18.7, 11.9, 12.1 | 5.2, 4.3, 5.1 | see above |
| | after | 8.6, 5.8, 7.9 | 2.4, 2.1, 3.3 | 23, 30, 28 |
| PostgreSQL | idle | 1.8, 1.1, 1.1 | | 10, 5, 7 |
| | pg_basebackup | 114, 44, 71 | 65, 40, 64 | 143, 62, 174 |
| | logical sync | 11.0, 6.6, 6.6 | 6.3, 6.0, 5.9 | 48, 26, 31 |
| | pg_repack | 26, 62, 52 | 15, 57, 47 | 94, 115, 111 |
| | after pg_repack | 10.9, 65, 4.5 | 6.2, 59, 4.1 | 40, 115, 31 |
| MySQL | idle | 21 | | 104 |
| | pt-online-schema-change | 16 | 0.8 | 557 |
| | after it | 276 | 13 | 354 |

The likely cause is that a write's threads wait for a core when fewer are idle. That is not proven, but
[neither a slower build nor a RAM disk removes the waits](quiet-builds.md#what-is-left).

![Write latency through Anabranch's cycle and through pg_repack and pt-online-schema-change](../docs/images/merge-latency.svg)

The panels are from `peers.svg` of the second run and of MySQL's, with latencies rounded to steps of 8%. Each has its own time axis.

### More runs, a hot shard and three replicas

These had the same cores, and no peer ran between them. Each column's first run is at `1f47bb2`, and the others at `dcad9af`,
but for the last two of one replica, at `e7cb668`.

| | one replica | `--hot-shard 10` | `--replicas 3` |
| --- | --- | --- | --- |
| merge, million rows/s | 2.24, 1.99, 2.49, 1.68, 1.84, 2.21 | 2.04, 2.29 | 0.88 |
| first branch, million rows/s | 6.87, 3.43, 7.38, 6.57, 3.56, 7.14 | 7.40, 6.18 | 1.33 |
| catching up, thousand changes/s a shard | 142, 112, 155, 114, 105, 144 | 146, 141 | 60 |
| slowest write at the swap, ms | 18, 19, 16, 19, 28, 14 | 13, 19 | 66 |
| write p99 when idle, ms | 2.7, 3.0, 2.2, 3.4, 2.6, 2.6 | 2.6, 2.1 | 3.3 |
| in branch, times idle | 3.3, 3.7, 3.4, 2.5, 3.8, 3.9 | 5.3, 4.6 | 8.7 |
| in alter | 2.3, 2.4, 2.7, 2.1, 2.9, 2.8 | 2.7, 3.7 | 5.5 |
| in merge | 2.5, 2.1, 3.0, 2.3, 2.6, 2.7 | 2.7, 3.7 | 4.1 |
| after | 2.4, 2.5, 2.9, 2.0, 2.9, 3.1 | 3.0, 4.0 | 6.1 |

Against the peers' figures above, two first branches were only 1.7 and 1.8 times pg_basebackup's best, and **missed** the target.
Both were the first run on a newly started machine. A hot shard keeps the speed and the swap within their targets, and makes the p99
somewhat worse. Three replicas meet no target on these cores, where
[each builds its own copy](builder.md#each-replica-builds-or-one-builds-and-ships).

## One and two cores

```sh
./anabranch bench peers --mysqld /opt/mysql/bin/mysqld --load-cores 8-11 --shards 1 --replicas 1 \
  --server-cores 0-1 --server-cores 0 --rows 2500000 --backlog 125000
```

One run of each, with 1.25 million rows for each core and the same 1,000 writes/s. Anabranch was at `dcad9af` on two cores and at
`1f47bb2` on one. Every target is **missed**.

| what | 2 cores: Anabranch | peer | ratio | 1 core: Anabranch | peer | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| merge against pg_repack, thousand rows/s | 606 | 576 | 1.05 | 62 | 280 | 0.22 |
| against pt-online-schema-change | | 59 | 10 | | 21 | 3.0 |
| first branch against pg_basebackup | 1,415 | 1,663 | 0.85 | 338 | 686 | 0.49 |
| catching up, thousand changes/s | 134 | 34 | 3.9 | 82 | 20 | 4.1 |
| slowest write at the swap against pg_repack, ms | 106 | 8,913 | | 155 | 8,847 | |
| write p99 when idle against PostgreSQL, ms | 3.6 | 0.9 | | 11.5 | 1.1 | |
| in branch against pg_basebackup | 19.1 | 61 | | 35.3 | 79 | |
| in alter | 9.4 | | | 22.7 | | |
| in merge against pg_repack | 8.5 | 32 | | 15.0 | 52 | |
| against pt-online-schema-change | | 111 | | | 118 | |
| after | 28 | 4.1 | | 72 | 8.6 | |

Both clusters, their gateways and the catalog share those cores. The writes take about one, and
[the builder gets what is left](builder.md#measured). The slower swap was not traced.

At `60d2cb5`, three runs on two cores merged 497, 441 and 477 thousand rows/s, and their slowest writes at the swap took 33, 48 and 67 ms.

## Against the last release

`bench --shards 4 --rows 5000000 --warm-up 20 --idle 10`, with three replicas on 32 cores that ran nothing else. Three alternating runs of each. The host held up the release's
first run and today's last by about 20 processor-seconds. The cycle takes a quarter less time. Its swap takes over a second longer, for a cause that is not traced.

| | `9659cb2` | `286b4e0` or just before |
| --- | --- | --- |
| branch, s | 2.7, 2.1, 1.8 | 1.1, 1.2, 1.3 |
| alter, s | 4.8, 5.3, 4.2 | 2.1, 1.9, 2.2 |
| merge, s | 3.2, 2.5, 2.8 | 2.8, 2.8, 3.0 |
| swap, s | 0.25, 0.23, 0.25 | 1.7, 1.3, 1.4 |
| **the cycle**, s | 10.9, 10.1, 9.1 | 7.7, 7.3, 7.7 |
| write p99 when idle, ms | 4.3, 3.8, 3.7 | 3.5, 4.2, 4.0 |
| write p99 in the merge, ms | 14.3, 16.9, 13.7 | 9.2, 9.9, 11.2 |
| slowest write, ms | 29, 44, 22 | 33, 37, 23 |

## Against the baseline

The commit tagged `baseline` (`f57480c`) ran before each of those three runs, with the same options. The cycle now takes about
half its time, with much the same p99. The machine's host was contended during the baseline's first run.

| | `baseline` | `3d3041d` |
| --- | --- | --- |
| branch, s | 7.1, 2.8, 2.9 | 1.6, 1.4, 1.4 |
| alter, s | 13.8, 10.7, 11.5 | 7.1, 5.7, 6.1 |
| merge, s | 9.7, 7.4, 8.0 | 5.5, 4.2, 4.2 |
| the cycle, s | 30.7, 21.1, 22.5 | 14.4, 11.5, 11.9 |
| catching up, thousand changes/s a shard | 78, 103, 115 | see above |
| write p99 when idle, ms | 3.7, 2.5, 3.1 | see above |
| write p99 in the merge, ms | 14.3, 8.5, 9.5 | see above |

## Three replicas on 32 cores

```sh
./anabranch bench --shards 4 --branches 25
./anabranch bench --shards 48
```

Each ran at `1f47bb2` and then at `dcad9af`. Both clusters and the load shared all the cores and the disk. The 24 later branches
rename, drop and add columns, and rewrite nothing.

| with 25 branches | measured | target | result |
| --- | --- | --- | --- |
| slowest later branch, to its first answer, ms | 234, 276 | under 1 s | met |
| lag p99 under the load alone; in the merge, ms | 64, 65; 101, 78 | under 250 ms | met |
| branch cluster's disk with 1 branch; with 25, MB | 587, 591; 589, 589 | under 1.1 times | met |
| production's cores in use with 1 branch; with 25 | 2.07, 1.98; 1.67, 1.99 | the same | met |

| | 4 shards, 25 branches | 48 shards |
| --- | --- | --- |
| branch; alter; merge, s | 3.0, 3.8; 5.8, 5.9; 4.7, 5.2 | 4.6, 18.4; 8.8, 12.7; 8.6, 9.4 |
| the cycle, s | 13.7, 15.2 | 22.4, 40.8 |
| write p99 when idle, ms | 3.4, 4.0 | 3.5, 17.4 |
| in branch | 11.4, 15.8 | 25, 1,376 |
| in alter | 9.0, 9.4 | 18, 1,327 |
| in merge | 28.3, 17.8 | 31, 102 |
| after | 4.9, 7.4 | 119, 90 |
| slowest write at the swap; in any phase, ms | 19, 22; 43, 39 | 43, 39; 156, 1,458 |
| time that the cores waited for the machine's host, against their work | 1%, 1% | 4%, 38% |

The p99 target is **missed** here too. In the second run of 48 shards, writes took up to 1.5 s, far over the 300 ms limit. The
host was starving the machine in that run, which is the likely cause and is not proven to be the only one.

## What a write costs

```sh
scripts/write-cost /tmp/cost 0 1-2 3 4-7
RATE=0 CLIENTS=64 SHARDS=4 REPLICAS=1 scripts/write-cost /tmp/cost 0-7 8 9 10-13
```

One run of each at `1f47bb2`, in three windows of 10 s.

| what | measured | aim | result |
| --- | --- | --- | --- |
| a leader of three replicas at about 740 writes/s, % of a core | 31, 31, 36 | 25 | **missed** |
| a gateway on one core, writes/s | 19,771, 19,849, 19,562, in 90-92% of the core | 20,000 a core | met, at 46 µs a write |
| an idle leader; follower; gateway, % of a core | 2.7; 1.1; 0.6 | near zero | |

The leader's cost is spread evenly, probably by [caches that go cold between writes](cost-of-a-write.md#the-wrong-guess-that-switches-are-the-cost).

## Other operations

```sh
./anabranch bench wide
./anabranch bench wide --rows 1000000
```

One run of each, at `1f47bb2` and at `dcad9af`, on 4 shards of 3 replicas with no other load.

| step | 10 million rows | 1 million |
| --- | --- | --- |
| COPY in; COPY out on one connection, s | 18.0; 13.7 | 4.2; 1.7 |
| thousand point reads/s on 16 connections: production; live branch; paused branch with own rows | 10.9; 8.7; 13.2 | 10.2; 10.3; 10.9 |
| thousand index reads/s, in the same order | 8.0; 8.0; 7.0 | 7.4; 6.9; 6.1 |
| a scan with a filter and a sum, in the same order, s | 2.5; 2.8; 3.1 | 0.35; 0.51; 0.42 |
| first branch; a later one, s | 2.9; 0.05 | 1.0; 0.06 |
| ALTER on a branch; `verify`, s | 5.7; 9.6 | 2.7; 1.8 |
| `pause`; `resume`; `drop`, s | 0.06; 0.02; 0.02 | 0.07; 0.03; 0.02 |
| overwriting a tenth of the rows on a branch, s | 12.3 | 2.5 |
| an added column: ALTER; merge; another branch's `rebase`, s | 0.36; 4.9; 4.0 | 0.37; 2.2; 1.0 |
| catching up on 500,000 changes, s | 0.93 | 1.03 |
| a tenth as many rows of 1 KB: COPY in; ALTER; merge, s | 14.6; 6.2; 10.0 | 3.3; 1.1; 1.6 |
| a fifth as many rows with five indexes: COPY in; ALTER; merge, s | 13.6; 4.8; 4.0 | 2.5; 1.2; 1.5 |
| creating 500 tables one by one, beside a live branch, s | 155 | 158 |
| with those 500 tables: a branch; ALTER; merge, s | 0.15; 0.44; 0.67 | 0.16; 0.43; 0.73 |
| `anabranch --version`, s | 0.23 | 0.25 |

The command line's target is 300 ms. It is met here, and [**missed** over TLS](command-line-start-up.md), where setting
up the connection takes the time. [Storage](measurements-of-features.md#a-table-larger-than-memory) has a table of ten and twenty times its memory:
the time followed the rows, and the memory stayed flat.
