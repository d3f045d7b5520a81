# Merges side by side, and pauses

## The problem

Production had one pending switch. A merge that one NULL had blocked held every other merge, and failed production's `CREATE TABLE` with 55006. Nothing but a cancel could stop a build.

## What a switch holds

A switch holds its *footprint*: its tables, the types and comments that it changes, and their names before and after. Switches whose footprints do not overlap give the same schema in any order,
so they build together and swap one at a time. A merge's footprint also covers its branch's edits. Where production has made one of those already, the diff leaves that table out, and a later
change of it would bring it back in. The diff is made again before the swap all the same.

A shard has to tell a late `Begin` of a switch that has ended from one that is merely overtaken. With one switch, the highest id did that.

| Option | Verdict |
| --- | --- |
| Keep a record of every switch | Unbounded |
| Each `Begin` carries the lowest id still open | A merge postponed for a day pins 43,000 records at 30 a minute |
| **Each plan lists the earlier switches still open** | Chosen. Any other lower id has ended, so a shard keeps the open ones and the last that swapped |

The change log names a switch only if its plan has that list. A replica that replays an entry of the last release must write the same bytes as one that applied it then, since the log is chained by checksums.

## Two majorities can leave one replica

Take a merge that is ready on the leader and follower A, and another on the leader and follower B. Each has its majority. After both swaps, each follower is stalled at the swap that it has not built for, and only the
leader can serve. So readiness is found again after every swap, by a comparison at a new log entry, which a stalled replica cannot reach. It costs a pending merge one entry for each swap beside it. A merge waits for that
inside its turn to swap, or a stream of small ones could keep it from ever being ready.

A leader's pace is judged for each switch alone. Judged together, a short build beside a long one would have counted as lasting work, and moved the lead.

## Long statements would never have ended

A swap stopped every running statement of the database, and its gateway started it again. That was harmless at a few swaps a day. At one every 2 s, no `UPDATE` longer than that could end, on any table, and a `COPY` would
fail after 16 swaps. This was found by reading, not by a run. Work that was under way now goes on if its table is unchanged. New work still gets the stale reply, which is how gateways learn of a schema.

## Pausing

| Option | Verdict |
| --- | --- |
| Block the build's tasks where they are | They hold builder threads and open views, so other builds and sweeps would wait |
| Start no new task | The count of rows goes on rising for as long as a 64 MB range takes under a tight budget |
| **Stop the job, and start it again as after a crash** | Chosen. It holds nothing, needs no new recovery, and loses only the ranges in progress |

The pause is an entry of each shard's log, so followers stop too. The catalog compares each shard's report with what the user wants, which also repairs a late request of a deposed leader.

Builder threads take tasks in order, and a range of a long build keeps its thread while it rests for the budget. A small build has about five steps in a row, and would wait at each. So beside a long build, those of up to
a million rows get one more thread, under the same budget. Its gain was not measured alone.

## Estimates

The old estimate was rows over the rate of the branch's copy, or over 250,000 rows/s a shard. It knew nothing of scans, of indexes, or of replicas that share a machine. On a busy machine, with 3 million rows, it gave
0.5 s for a check that took 1.7 s, and 14.5 s for a copy that took 6.2 s.

It is now a cost for each row and step, summed over the replicas of a machine and divided by its processors. Earlier runs of the standard change took 2.8 to 4.2 µs of a core's wall time a row (docs/performance.md, fastest-replicas.md).
That was split as the builder's processor times are: 1.8 for a copy, 1.6 for an index, and 8 for a new key. The 0.6 of a scan is a guess. No model knows how far builds must yield to writes, so the median error of the last three long builds corrects it.

One run, with 2 million rows on 2 shards of 3 replicas and 300 writes/s, on 8 shared cores of a busy machine, in this order:

| Merge | Estimate, s | Took, s |
| --- | --- | --- |
| The standard change | 3.3 | 4.49 |
| A nullable column | 0.3 | 0.21 |
| A check | 0.9 | 1.08 |
| An index outside the key | 2.6 | 4.02 |
| A generated column, keeping two indexes | 7.9 | 2.47 |
| Dropping an index | 0.3 | 0.12 |

We had taken the branch's copy for the same work as production's. But a branch builds every index again, and production keeps those that the change does not touch. The branch's time is now scaled by that share, and
[later runs](#on-a-quiet-machine) put that estimate within a factor of 1.25, though two of [three more](measurements-of-features.md#small-merges-and-estimates) missed 1.5.

## Direct DDL

A trace of one statement showed five entries in the catalog's log, a read barrier, and up to seven rounds to the shards. Three steps did nothing:

| Step removed | Why it can go | Its time in a trace on a busy machine, ms |
| --- | --- | --- |
| Logging the ids that the edit takes | The plan's own entry logs a higher number before any is used | 2 to 5 |
| Asking the shards whether they know a switch that was just planned | They cannot | 2 to 6 |
| Waiting for a majority to build and compare empty tables | Each replica has them as it applies `Begin` | 27 to 51, where it was needed |

Those statements took 75 to 200 ms in all. Afterwards, 160 statements on a new cluster of 2 shards had a median of 66 ms, on the same busy machine. The target is 50, and no run compared before and after at one load.

## On a busy machine

`scripts/everyday-merges` times all of this. Its first run of small merges was before the new estimates and the shorter DDL, on 8 shared cores of a machine with a load of 100 to 230, so it proves no target. Nine small merges of 20,000 rows,
2 s apart beside a rebuild of 3 million, took a median of 1.5 s and at worst 2.85 s. The writes' p99 was 22 ms before and 326 ms during them, while the machine's load rose; the cause was not traced. A pause held the count of rows still.

## On a quiet machine

Three runs of `9fec602f` had 8 cores to themselves, with 3 million rows. They used the script and load that [Merging](measurements-of-features.md#small-merges-and-estimates) describes, with six small merges beside a rebuild. Release 0.1.0 has no such script, so there is no figure from before.

| | Busy, one run each | Quiet | Target |
| --- | --- | --- | --- |
| Direct DDL, median, ms | 66 | 41, 34, 33 | 50: met, but not by the first 20 statements, at 58, 53 and 52 |
| Slowest small merge beside a rebuild, s | 2.85 | 0.53, 0.38, 0.49 | 2: met |
| Write p99 during the merges, times idle | 15 | 1.70, 1.54, 1.83 | 1.25: missed |
| A nullable column, s | 0.21 | 0.17, 0.14, 0.12 | |
| Estimates within a factor of 1.5, of 6 | 3 | 3, 3, 3 | All: missed |

The code and the sizes differ too, so the columns do not measure a gain.

## Closer estimates

Those runs missed 9 of 18 estimates. A merge that read no rows took 0.10 to 0.17 s against a constant 0.3, a check 1.13 to 1.53 s against 1.0, and an index outside the key 3.9 to 5.4 s against 2.4 to 2.9.

| Change | Why |
| --- | --- |
| The fixed time is the median of the last three merges that read no rows | No constant fits: it is 0.15 s on 2 shards and 0.8 on 48. One that took over 5 s has waited for something, and does not count |
| It is doubled for a build | Building 20,000 rows added 0.1 to 0.2 s |
| A scan costs 0.85 µs a row | The 0.6 was a guess |
| An index costs 2.6 µs unless it starts as the key does | Its runs overlap, and must be merged |
| The command line prints two digits | It rounded 0.15 s up to 1 |

New runs then met 14 of 18, and 24 of 27 for small merges, where the old code beside them met 17 of 27. A cluster's first copy still takes three times its estimate.

## What a small merge costs

One run of `c9cd2d8d` on a quiet machine took the two loads apart, with 3 million rows. A second copied up to 50,000 rows on the loop, in place of 5,000, and so without files or flushes.

| Window | p99, ms | Production's cores | MB/s written | With 50,000 |
| --- | --- | --- | --- | --- |
| Idle | 5.3 | 0.72 | 0.8 | 5.3, 0.75, 0.8 |
| Six small merges | 7.7 | 1.64 | 37 | 7.6, 1.31, 17 |
| The rebuild | 6.9 | 3.42 | 129 | 8.2, 4.03, 137 |
| Both | 10.8 | 4.51 | 149 | 11.5, 4.47, 133 |

So each misses 1.25 times by itself. The higher limit saved work but no latency, and was not taken. In another run of that commit, direct DDL had a median of 36 ms, and its first 20 statements of 51.

**Flushes.** A build through files flushes the whole store twice, and the sweep after it once more. Every few flushes RocksDB rewrites the large table beside it, which we take to be the bytes above. A sweep that finds nothing to
delete now flushes nothing, which spares DDL on empty tables and the end of an added column's chance to revert. Three runs beside the old code showed no gain, at 26 to 30 MB/s against 26 or 27, since two in three of the script's merges build.

**The gateway's compiler.** Its optimized code had never seen a stale reply or a retyped result, so the first swaps threw away the methods that every statement runs. Its rehearsal now crosses swaps. That did little for queries
at first, because the JVM notes steps only in methods that it has compiled once, and a busy compiler gets to them late. So the rehearsal runs 600 queries first. The table covers a gateway's first two swaps and 15 s after each,
under pgbench on four cores of a busy machine. The JVM's `deoptimization` log counted the traps.

| | Traps | Compiler, s | Rehearsal, s |
| --- | --- | --- | --- |
| Without | 99, 98, 68 | 2.6, 1.6, 1.9 | 3.7, 4.2 |
| With | 17, 13, 12 | 1.7, 1.0, 1.0 | 5.0, 4.9 |

The compiler's time includes what it still had to do from the start. The slowest write during nine small merges went from 41, 46 and 21 ms to 15, 22 and 17. Their p99 stayed: 9.7, 10.3 and 11.0 ms before, and 10.4, 10.0 and 10.1 after.

**The first DDL.** Early statements took about 250 ms of processor each on a busy machine, over seven processes that run this code too seldom to compile it, and the compilers took 130 ms more. The very first also waited for a gateway to connect to the catalog, and
for shards to link a plan's footprint. Gateways now connect at their start, and shards rehearse small changes. Together those took the slowest statement from 254, 195 and 204 ms to 107, 139 and 134, and left the medians as they were.
The catalog's leader still loads 130 classes in its first statement. Rehearsing that needs a throwaway catalog that writes no audit line, and was not built.

## What is not known

- Why writes queued for up to 1 s during small merges with 48 shards on 8 cores. Each of 288 replicas takes every step of a switch, so the cores may simply be full. It was one run, with no older code beside it.
- What is left in the p99 of small merges. Every swap makes gateways plan each statement again, and shards compile it again, whatever its table. That was not timed alone.
- How a pause behaves in mid-copy on a quiet machine. In every such run all rows had been copied before it.
