# Short builds on busy machines

The pacing rules here have been replaced by [one budget for a node](one-budget.md).

## The problem

On three machines of four cores, each with four replicas and three cores in use, 13 of 1.3 million writes took 304 to 381 ms. Eleven began within about a second
of a merge's build of 7,000 rows a shard, and twelve had queued for the hottest rows.

It repeats on one machine. Three production nodes, each pinned to two or three cores, hold four shards and take the checker's workload at 750 writes/s a shard, over
TLS and on one disk. Two clusters ran side by side unless said otherwise, because the host changes the cost of the same work by half within a minute. The first 40 s are left out.

## What a trace showed

Writes alone took about 1.6 cores of a node's three. For the second of a build, they got company:

| Who | Cores | Priority |
| --- | --- | --- |
| Flushes | 0.3 | Normal |
| The compactions that those set off | 0.3 | Normal |
| The compiler | 0.4 | Low |
| Builders | 0.2 | Low |
| Creating families, ingesting, and driving the build | 0.2 | Normal |

The node's throughput fell from 3,200 writes/s to about 2,000, and the median went from 10 ms to 40. A transfer holds the hottest row for about eight trips, and up to seven
clients wait behind it. That turns 40 ms into 300.

We had guessed that the flush was too small for a limit on bytes to matter, and that the replicas should build one after another. The first was wrong, and we did not try the second. RocksDB has one
flush thread for the node, so the flushes already took turns, and each ran at the least rate that a busy machine allowed: 16 MB/s, or 20 times the write rate. That
rate is meant for a large store that must not fall behind. A small one spent it in a burst.

## Options

Times are in ms.

| Option | Result | Verdict |
| --- | --- | --- |
| Short time slices for the threads of writes, with or without RocksDB and the collector at low priority | Switched every 0.7 s in one run: median in builds 20.8 and 20.5, against 21.0 | No gain, [as before](quiet-builds.md#asking-the-kernel-for-other-treatment) |
| Three network threads in place of one, which was 65% busy | Median 10.2 against 8.3, and p99 in builds 65 against 58 | No gain |
| No seeks for duplicates in unique indexes, as a bound on what skipping them could give | 15% of the profile. One run, on a host that took 30% of the cores: median in builds 30 against 39 | Not taken. A follower's seek is what would reveal a leader's mistake. The leader's can go only for an index that holds the whole primary key, as the checker's happen to. |
| A fixed 4 MB/s or 4 times the write rate, without those seeks on either side | p99 in builds 36 against 53, and the same as outside builds | A large store would fall behind for good |
| Least rates from RocksDB's estimate of its backlog | Not built | Reading it takes RocksDB's lock, on the thread that keeps Raft's time |
| Least rates that grow from a fifth to the whole over 5 s of unbroken work | p99 in builds 49 and 66, against 61 and 65 | Too quick: the last of four stores waits for most of that |
| **The same over 15 s** | Below | Chosen |

Waiting for a flush counts as work, and so does any byte through the limiter. Otherwise stores that queue for the one thread would each look idle, and together fall behind.

| Two cores a node, two runs of 130 s | Before | After |
| --- | --- | --- |
| Median in builds | 22, 22 | 16, 12 |
| p99 in builds | 167, 117 | 97, 85 |
| Writes over 100 ms, in builds or not | 1,585, 1,537 | 1,081, 568 |
| Longest write in a build | 520, 292 | 447, 174 |
| Longest write outside builds | 267, 328 | 392, 406 |
| A build takes, s | 0.9 to 1.4 | 2.4 to 3.2 |

On 8 cores with room to spare nothing changed: three alternating merges of 10 million rows ran at 1.81, 1.91 and 2.28 million rows/s before, and 2.19, 1.93 and 2.05 after.

On separate machines, writes over 300 ms went from 13 to one, of 316 ms. That is one run each, on different hosts. Clean restarts did not gain: 17 of 29 in
[the fault runs](earlier-fault-runs.md#709-faults) held a write for over 100 ms, against 13 before. Builds now last longer, so more restarts may meet one. We have not
told that apart from the hosts.

## What it does not mend

The longest writes. On two cores the node that leads two shards is saturated now and then with no build at all, and the queue for the hottest row passes 300 ms. Outside builds the longest write was worse after the change in both runs, and we do not know why. A cheaper write would
help, but its profile is flat: a sixth in seeks, an eighth in the log's writes and syncs, and no other part above a tenth. [A better choice of decider](hot-rows.md#across-shards) should shorten that queue, though we could not prove it.

The JDK reports the load of the whole machine, or of a cgroup's processors. A node that is only pinned, as with `taskset`, may think that it has room when its own cores are full. The other
options were measured so, and the chosen one in cpusets.
