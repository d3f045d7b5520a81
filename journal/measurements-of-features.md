# Measurements of single features

Each was taken once, when its feature was built or last changed, and says nothing certain of later code. [Earlier measurements](earlier-measurements.md) has the past runs of the cycle.

## Small merges and estimates

```sh
SHARDS=2 ROWS=2000000 SMALL=9 WARM_UP=8 WINDOW=8 PARTS='ddl small' taskset -c 0-7 scripts/everyday-merges DIR   # and PARTS=kinds
```

Three runs of `f31d7959`, each on a new cluster of 2 shards of 3 replicas. Both clusters and the clients shared 8 cores. Three other such runs used the rest of
the virtual machine, which has 32 AMD EPYC cores, and the same disk. A merge is timed through the API, from `apply` until it has settled, under 300 single-row updates
a second of a table of 2 million rows.

| | runs | goal |
| --- | --- | --- |
| direct DDL, median of 160 statements, ms | **56, 57**, 48 | 50: **missed** twice |
| median of the cluster's first 20, ms | **69, 75, 60** | **missed** |
| slowest, ms | **107, 139, 134** | **missed** |
| a small merge that reads no rows, s | 0.14 to 0.19 | 2: met |
| one that scans or copies 20,000 rows, s | 0.26 to 0.43; a cluster's first, 0.86 to 1.00 | 2: met |
| write p99 in the 8 s before, ms | 6.9, 6.9, 12.9 | |
| in the 18 s of nine small merges, ms | **10.4, 10.0**, 10.1 | 1.25 times idle: **missed** twice |
| slowest write in those 18 s, ms | 15, 22, 17 | 300: met |

The DDL creates, alters, indexes and drops empty tables, before the writes start. It is bound by the processor, and was quicker in
[earlier runs](merges-side-by-side.md#on-a-quiet-machine) that had the machine to themselves. Those also timed small merges beside a rebuild: each took under 0.6 s, and the p99 missed its goal.

With `SHARDS=48 ROWS=200000 SMALL=9 WARM_UP=20 WINDOW=8 PARTS=small`, on 8 cores that nothing else used and a shared disk, the shards [take turns](../docs/storage.md#turns). In one run of `0ddf8190`, small merges took 2 to 4 s,
and the slowest write beside them 155 ms, against 24 just before. The [journal](bugs/small-merges-hold-writes-with-many-shards.md) has earlier runs on a busy machine, two of which **missed** the limit.

These merges of the large table ran one at a time, in this order. The goal is an estimate within a factor of 1.5.

| change | estimate, s | took, s | off by a factor of |
| --- | --- | --- | --- |
| [the standard change](../docs/benchmarks.md) | 3.27, 3.44, 3.29 | 4.89, 3.84, 3.76 | 1.50, 1.12, 1.14 |
| a nullable column, in place | 0.15, 0.15, 0.15 | 0.16, 0.23, 0.19 | 1.07, **1.53**, 1.27 |
| a check | 1.26, 1.12, 1.08 | 1.20, 1.31, 1.24 | 1.05, 1.17, 1.15 |
| an index outside the key | 4.29, 3.33, 3.38 | 4.54, 3.21, 4.04 | 1.06, 1.04, 1.20 |
| a generated column, keeping two indexes | 4.17, 2.02, 2.21 | 2.32, 3.18, 2.17 | **1.80, 1.57**, 1.02 |
| dropping an index | 0.13, 0.20, 0.16 | 0.12, 0.12, 0.14 | 1.08, **1.67**, 1.14 |

Four of the 18 estimates **missed** it. So did 3 of the 27 for small merges, each a cluster's first copy, and all six on 48 shards, which were made before any merge had been timed there.

## Merges without a copy

`scripts/in-place-benchmark` ran once on 8 million rows with one index, in four shards of one replica, with no writes beside it. It had 8 cores of an EPYC
virtual machine that other work kept busy. The times include starting the command line.

| `merge apply` of | Time | Production's disk |
| --- | --- | --- |
| A column with no default | 0.66 s | No more |
| A column with a default | 0.51 s | No more |
| A wider integer and `varchar` | 0.61 s | No more |
| A dropped column | 0.56 s | No more. The purge took 56 s, and 13 µs of processor a row on production's nodes |
| A generated column on those rows, which copies them | 4.7 s | 504 MB more |

Reads are compared with those of a twin that had the last columns from the start, in turn and five times each. The figures are production's processor time.

| Table | A scan of all rows, against the twin's | A point read, against the twin's |
| --- | --- | --- |
| Four layouts | 3% more (2% less to 5% more) | 395 against 445 µs |
| Five, after the drop | 8% more (3% to 23% more) | 565 against 542 µs |

## Reverts

| the merge | keeps | table files, kept and finished | µs to apply a write, kept and not | revert |
| --- | --- | --- | --- | --- |
| [The standard change](../docs/benchmarks.md) | The old index | 434 and 397 MB | 14-18 and 15-19 | 0.8 s |
| Drops a column | Its values | | 15-16 and 15-18 | 0.6 s |
| Rewrites a column | The old rows and index, and two hidden values a row | 670 and 521 MB | 29-33 and 16 | 0.8 s |

Disk and times are from one run on one shard of one replica, with 3 million rows and 1,500 writes/s, on 8 cores of a heavily loaded EPYC virtual
machine. The times include about 0.3 s for the command line. Applying a write is the processor time of the store alone, in three runs on 20,000
rows.

```sh
SHARDS=2 ROWS=2000000 WARM_UP=8 WINDOW=8 PARTS=reverts KEEP=1800 taskset -c 0-7 scripts/everyday-merges DIR   # and KEEP=0
```

The goal is a write p99 within 1.25 times idle. It is **missed** in the first seconds after a swap that copied, with or without keeping. These are three runs of each, of `f31d7959`, under
[the conditions of the small merges](#small-merges-and-estimates). Each window is 8 s, from 3 s after the merge. Cores and disk are those of all production's nodes, and the disk includes logs and what waits to be deleted.

| window, in order | p99 in ms, kept | with `--keep 0` | cores, kept and not | MB on disk, kept and not |
| --- | --- | --- | --- | --- |
| Idle, just after the load | 7.5, 7.5, 8.6 | 7.2, 7.5, 7.8 | 1.7-2.0 and 1.8-2.0 | |
| After a dropped column | 9.2, 7.5, 7.9 | 8.7, 9.1, 9.0 | 1.0-1.1 and 2.0-2.3 | 1,147-1,152 and 1,192-1,235 |
| After the standard change | **22, 23**, 8.0 | **22, 93**, 8.4 | 1.1-1.7 and 1.4-1.6 | 1,231-1,594 and 1,162-1,607 |
| After a rewrite | **21**, 9.0, 9.9 | 8.2, 6.7, 9.2 | 0.8-1.5 and 0.7-1.3 | 1,533-1,961 and 1,163-1,341 |

Without keeping, the purge of a dropped column starts at once. The rewrite's revert took 0.49 to 0.54 s under that load, with the command line's start.
A revert with `--fill` took 11 s in the run on 3 million rows.

## Backfills

```sh
ROWS=4000000 MEMORY=1GB taskset -c 0-7 scripts/backfills DIR
ROWS=500000 MEMORY=1GB PARTS=command taskset -c 0-7 scripts/backfills DIR
```

Both use 4 shards of one replica, on 8 cores of an AMD EPYC virtual machine that was overloaded with other work, so the times vary widely. The statement fills a column in nine rows of ten, and every way gave the same rows.

| 4 million rows, two runs | s |
| --- | --- |
| PostgreSQL 15, batches of 10,000 from one client | 23.4, 24.4 |
| from eight clients | 9.7, 11.7 |
| as an edit: `merge apply` | 3.6, 9.5 |
| with the new branch, the statement, the request and the approval | 8.7, 19.3 |

The goal is an edit ten times as fast as PostgreSQL's batches. It is **missed**: the merge was 6.6 and 2.6 times as fast as one client, and 2.7 and 1.2 times as fast as eight.

| 500,000 rows, one run, beside 500 writes a second | rows a second | write p99, ms | slowest, ms |
| --- | --- | --- | --- |
| idle | | 2.9 | 9 |
| `anabranch backfill` from the row | 29,000 | 11.1 | 21 |
| from another table | 14,000 | 9.0 | 29 |

## Idle connections

| idle cluster | TCP segments that a production node sends a second |
| --- | --- |
| 4 shards on 12 nodes; 12 on 36 | 30; 30 |
| 4 shards on 3 nodes; 48 on 3 | 78-80; 76-77 |

These are from `scripts/idle-cost DIR SHARDS NODES`, on one 8-core virtual machine over loopback, and leave out those small messages and the gateways' [checks](../docs/replication.md#restarts). Each replica on a node still has timers of its own.

## Slow leaders

`scripts/slow-leader DIR` gives three replicas two cores each of an 8-core virtual machine, and 750 updates a second from pgbench, timed from when they were due.

| event | changes of leader | write p99 | slowest write |
| --- | --- | --- | --- |
| None | 0 | 4-11 ms | 30 ms |
| The leader is stopped for 40 ms in every 100 | 1, after about 3 s | 43-45 ms until then, and 3-9 ms after | 49 ms |
| Then all three are | 1, back to the preferred leader | 45-54 ms | 60 ms |
| Saturated, at 8,100-9,500 a second | 0 | 7-11 ms | 29 ms |
| The leader stops cleanly | 1 | 20-27 ms in that second | 32 ms |

The ranges cover two runs on one shard.

## Outages

| event | times | longest single-row write | longest transaction | errors |
| --- | --- | --- | --- | --- |
| Clean stop of a leader | 4 | 20-45 ms | 30-67 ms | none |
| Return to the preferred leader | 6 | 14-82 ms | 20-82 ms | none |
| `kill -9` or `kill -STOP` of a leader | 3 | 350-370 ms | 344-372 ms | none in this run |

Two shards of three replicas, the gateway, the catalog and `pgbench -M prepared -c 32 -R 1500` shared five cores of a busy 32-core
virtual machine, with data in memory and the branch cluster stopped. Of the writes, 95% update one of 100,000 rows, and 5% are
transactions that update two. Each is timed from when it was due. With the cores saturated by other work, clean stops took far longer.

## Raft alone

Three replicas with an empty state machine, each a JVM pinned to one core of a shared 32-core virtual machine, on loopback, with
200-byte commands at 750 a second:

| | |
| --- | --- |
| Leader, follower | 19-22% and 16% of the core, with the load generator |
| Idle | 1.1% |
| Median commit | 0.7-0.9 ms |
| `kill -9` of the leader to the next commit | 338-518 ms, in 5 trials |

```sh
mvn -pl raft -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp "raft/target/classes:raft/target/test-classes:$(cat raft/target/classpath)" \
  io.anabranch.raft.benchmark.RaftBenchmark "$(mktemp -d)" 15000 0 -Xmx1g -XX:+UseZGC
```

`scripts/write-cost` measures a whole write, from the gateway to the followers. [The earlier figures](figures-before-0.6.0.md#what-a-write-costs) have the results.

## A table larger than memory

`BuildBenchmark` in the store's tests ran one store under 1,000 updates a second, in a control group limited to 512 MB, page
cache included. It had a budget of 96 MB, a heap of 128 MB and 8 cores of a busy EPYC virtual machine. One run each:

| Rows (on disk) | The standard change: seconds, peak private memory | With an index outside the key |
| --- | --- | --- |
| 75 million (about 5.5 GB) | 52, 353 MB | 89, 316 MB |
| 150 million (11 GB) | 83, 366 MB | 201, 327 MB |

Time follows the rows, and memory stays flat. Writes were not quiet: their p99 was 1.1-2.7 s during these builds, and
0.05-2.7 s before them, on a disk that other work shared. A repeat of the largest standard build took 78 s, with a p99 of 96 ms
against 136 ms before it. [One cause](bugs/build-of-an-uncached-table-holds-writes.md) has since been found.

With the page cache unlimited, a merge rewrote and indexed 10 million rows (1.5 GB on disk) on one shard of three nodes of 512MB, with both clusters on 8 cores.
In one run of `0ddf8190` under 300 updates a second, its slowest write took 46 ms, against 77 before it.

## Long simulations

These larger runs are of the release at `9659cb2`. A cluster seed now checks more, and takes about four times as long.

| run | outcome | processor time |
| --- | --- | --- |
| 40,000 Raft seeds: 473,000 leaders, 164,000 old or empty disks | all pass | about 25 ms a seed |
| 2,048 cluster seeds: 2,048 merges, 20,150 pauses, 315,000 cross-shard commits, 16,500 faults at failpoints | all pass | 3.5 s a seed, on a busy 32-core machine |
| 31 planted bugs: 17 in Raft, 3 in the commit, 3 in the handover, 3 in the cut, 3 in the switch, 2 in the feed | each caught, though not all on one commit | |
