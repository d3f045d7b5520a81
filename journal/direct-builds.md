# Large builds go past the page cache

## The problem

On [twelve shards](twelve-shards.md) the cycle took 147 s: 35 for the branch, 45 for the `ALTER` and 66 for the merge. The benchmark now
[names the shard behind each slow write](../docs/benchmarks.md#slow-writes), and each machine noted its threads' processor time once a second. Two machines were
also profiled with their kernels. All figures here are from that layout, on one cluster, and are single runs. Machines of the same size differed
threefold in the time of a build.

- **A fifth of the builder's time was one kernel function**, which clears a new page of the cache: 21% on a branch machine and 17% on a follower. A virtual machine's first
  touch of a page is a fault in its host. The same builds had pushed free memory down by 2 GB.
- **On a branch machine the builder had 1.1 of the two cores.** The fill-in and compactions took about 0.35 at their floors, and the compiler 0.1 to 0.4, since a
  branch node had never rehearsed.
- **A leader's build was mostly useless, and owned the tail.** All twelve leaders handed over to a follower. The slowest one built at the floor for 150 s,
  and had half of the merge's single-row writes over 30 ms.

## Options for the cache

| 500 MB in pieces of 256 KB, with `dd` | Seconds | In the kernel |
| --- | --- | --- |
| Through the cache, each piece synced, as before | 4.8 | 3.4 |
| Direct, each piece synced | 1.1 | 0.36 |
| **Direct, one sync at the end** | 0.48 | 0.16 |
| Read back directly | 0.36 | 0.10 |

Advising the kernel to drop each piece was not built. It needs a file's descriptor, which Java does not give, and still copies every byte.

A source of over 512 MB is now read, written and read back directly. So verification reads the disk, and a build cannot push out what writes read. The price is that the
new table starts cold. Each file's index and filter therefore still go through the cache, and a cold row costs one read, about 80 µs there. In the 10 s after the swap the p99 was 0.6 to 1.3 times idle, against
0.96 before. A slower disk would feel it more, and would also have to read a source that the cache held. That was not measured.

## Smaller builds write directly too

Through the cache, each piece of a growing file is synced, which commits the file system's journal beside the Raft log's syncs. These are single runs on one machine, with the read-back direct as well.

| 10 million rows | Through the cache | Direct |
| --- | --- | --- |
| One replica on 8 cores: the merge's builders, µs a row | 1.40 | 1.19 |
| Three replicas: the merge's p99, ms; the cached runs had busier machines | 32 and 23 | 8.4 |
| 48 shards on 32 cores: the cycle, s; the host took four times as much from the first | 40 | 13 |

So every build now writes directly. A source of up to 512 MB is still read, and read back, through the cache, which leaves the new table warm. That mix was not timed apart. The goal of 0.9 µs a row is **missed**.

## The other changes

| Change | Before | After |
| --- | --- | --- |
| Lesser work puts off its floor for two minutes, and a branch node rehearses during its seed | On one branch machine the builder had 1.1 cores | 1.4 to 1.5 |
| A leader builds only with what is plainly idle while both followers build | The slowest leader's floor was 0.25 cores for the builder and 0.12 for compactions | 0.1 and 0.02 |
| New work starts with half of the idle room, and an awaited flush costs twice as much | A slow leader's flush took 0.3 cores beside the compiler, and held a write 623 ms | The worst start of a merge held one 271 ms in the next run, and under 160 ms in the one after |
| A node that holds one shard keeps its lead | Returns to the preferred replica held writes 143, 149 and 326 ms | No such moves |

They went in together with the direct files, so only the processor shares above tell them apart.

| Run | Branch | Alter | Merge | Cycle, s | Branch leaders' builds | Followers' builds | Writes over 300 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 35 | 45 | 66 | 147 | 29 to 43 | 30 to 65 | 0 |
| Direct, deferral and the leader's rule, with the leak below | 34 | 41 | 48 | 124 | 19 to 39 | 14 to 47 | 71 |
| All but the last change, undoing the standard change | 40 | 37 | 40 | 118 | 18 to 28, after a scan of 4 to 7 | 12 to 39 | 58 |
| The same code, the standard change | 40 | 33 | 48 | 121 | 21 to 31 | 12 to 48 | 21 |

The last three runs came within minutes of a restart of every node, so their followers had less compiled code than the first run's.

## What the slow writes are

A leader on one of the slowest machines spends 55 to 60% of its time on 312 writes a second, so a little more makes a queue. Every stall of over 250 ms was on such a leader, or on the follower
that had just taken over, and had one of these beside it.

| Cause | Seen as | Longest, ms |
| --- | --- | --- |
| A new leader runs code that its rehearsal did not compile | The compiler takes 0.3 to 0.6 cores, and the shard's loop half as much again as usual | 1,027 |
| The first commits under a build, and its flush | The same, for a second | 623 |
| The host takes a third of the machine | Steal time. Timers were hardly late, so the lead did not move | 407 |
| A collection of the old generation | Half a core-second at normal priority | 263 |

The swap itself held no write over 25 ms on the shards. Gateways then plan and compile anew, which held some writes for up to 210 ms.

`merge swap` had seemed to grow from 0.25 s to seconds. Production swapped in 0.2 to 0.6 s. The command also waits for the branch to take on the merged schema, which took up to 6 s while its other
replicas were filling in.

## Wrong guesses, and what was not taken

- **Leaving aligned buffers to the JDK.** Its cache of them leaked native memory at the rate of the reads on some nodes, 2 GB in one build. `DirectFile` has its own.
- **Putting off lesser work without thinking of its threads.** A follower's tasks held all of a branch machine's builder threads at 0.02 cores, and a leader's read-back
  took 75 s beside an idle machine. A task now takes on the priority of one that waits for its thread.
- **Short time slices for the threads of writes**, switched every second within a merge, changed nothing, [for the third time](short-builds.md).
- **`SCHED_IDLE` for the builder, compiler, collector and RocksDB's threads**, in the same run: 209 single-row writes took over 40 ms against 504, and the builder lost 4%. Phases with no such work differed by a third
  between the same seconds. It stays out for [the old reason](one-budget.md#what-harms-a-write): a busy neighbour would starve threads that hold locks.

## The distance to the limit

| Phase | Limit | Measured | What is between |
| --- | --- | --- | --- |
| Branch | 32 s at 55 MB/s | 28 to 40 s | The slowest link, at 45 to 50 MB/s. Most shards had their copy in 15 to 25 s |
| Alter | 12 s | 33 to 41 s | About 1.0 µs a row on a median machine against 0.78, on 1.4 of its 2 cores, and the slowest machine takes a third longer |
| Merge | 16 s | 40 to 48 s | The same on 1.2 cores, and each shard waits for its slower follower |
