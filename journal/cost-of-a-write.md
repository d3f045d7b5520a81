# What a write and a loaded row cost the leader

## One row

The aims were 750 writes/s on a leader in a quarter of a core, which is 333 µs a write, and 20,000 writes/s on a gateway's core.
The leader's is missed. The gateway's is met, and was before the work below; nobody had run one to saturation.

[`scripts/write-cost`](../scripts/write-cost) updates single rows with pgbench, and reads each process's time and switches from
`/proc`. These are three runs of each commit in turn, on a virtual machine with 32 AMD EPYC cores, of 8 s after a warm-up of 32 s.
The three clusters of a run shared the machine, on cores of their own, with nothing else in it.

| | before (`2c46daf`) | after (`0109fae`) |
| --- | --- | --- |
| **Three replicas, the leader on one core, 750 writes/s** | | |
| Leader, % of the core | 36.2, 36.5, 36.2 | 31.5, 31.3, 31.9 |
| Leader, switches a write | 11 | 5.7 |
| Follower, % of a core | 24, 26, 27 | 20, 20, 21 |
| p50, ms | 1.60, 1.55, 1.61 | 1.34, 1.43, 1.36 |
| p99, ms | 5.7, 5.2, 4.4 | 3.6, 2.8, 4.1 |
| **Four shards of one replica on 8 cores, 1,000 writes/s** | | |
| p50, ms | 1.43, 1.37, 1.48 | 1.50, 1.35, 1.37 |
| p99, ms | 5.1, 5.5, 5.2 | 5.0, 3.0, 3.1 |
| **A gateway on one core, 64 clients, no limit** | | |
| Writes/s | 23,150, 20,249, 19,911 | 12,638, 14,842, 16,039 |
| µs a write | 39, 44, 45 | 80, 68, 63 |

The last rows found a mistake: [compiler options](jvm-pauses-and-cold-starts.md#the-compiler) that gateways no longer get. Without
them, on a busy machine, a gateway took 38, 42 and 51 µs a write, where the old commit had taken 41, 41 and 37. One shard set the
pace there, at 14,000 to 18,000 writes/s. The other "after" rows were not measured again.

### The wrong guess: that switches are the cost

Half of a profile was in the kernel, most of it in switching tasks, and a write switched threads 11 times on a leader. So we removed
hand-offs, and the switches fell to 5.3. In alternating windows on a busy machine, the leader's time went from 430 µs a write to 429.
The median latency did fall, from 2.06 ms to 1.69.

The same code takes 53 to 62 µs a write on a saturated shard of one replica, and some 470 µs at 750 writes/s. Grouped syncs explain
about 100 of that. The rest is spread evenly: a lookup in RocksDB's write buffer takes over 20 µs. Our reading is that a virtual core
which halts between writes comes back with cold caches, so a write costs in proportion to the code that it touches. It fits two
other results: a quiet machine was no cheaper than a busy one, and the first compiler tier's larger code cost 40 to 65% more. We
read no hardware counters to prove it. If so, the percentage at a low rate says little about the room that a node has left.

### Who runs the shard's work

| option | verdict |
| --- | --- |
| A thread for each shard, as before | Two more hand-offs on the way in, and two on the way out. |
| The shard's loop is the network's thread | Not built. One large commit would stop the heartbeats of every group on the node. |
| **An idle loop lends its turn to the caller** | Chosen. `Loop.executeBrief` runs a statement, or applies a commit of up to 2 KB, on the network's or the disk's thread. |

Long work still has the shard's own thread, and so has everything once lending takes a third of a thread's time, so that shards run
side by side under load. A brief task can still meet a slow disk, and heartbeats then wait for it once: after a turn of over 10 ms,
nothing is lent for a hundred times as long. The simulation takes either way at random.

No client waits for a follower to apply, so it applies 16 entries at a time, or at its next tick. That took its loop from 105 µs a
write to 40.

### The log

Segments are filled with zeros ahead of use, so a sync is one write and one flush. A small C program compared ways to append 300 bytes:

| | p50, µs | p99, µs | processor, µs |
| --- | --- | --- | --- |
| Write, then `fdatasync` (kept) | 337 | 2,289 | 119 |
| `O_DIRECT`, then `fdatasync` | 317 | 2,407 | 102 |
| `O_DIRECT` and `O_DSYNC` | 316 | 2,075 | 99 |

Twenty microseconds did not pay for aligned buffers and for file systems that refuse direct I/O. The same kind of test found a real
cost. Once the zeros have left the page cache, as they may during a build, a write to part of a page first reads that page: 147 reads
in 2,000 appends, each inside a commit. Padding the first write of each page to its end left none, and the write's p99 fell from 203 µs
to 35 on a disk that was answering quickly.

### Idle

A node with one group takes 1.2 to 1.6% of a core when idle, of which the collector's own timer is 0.4. With 48 groups it took 18%,
because each group had a timer thread and sent its heartbeats alone. They now tick together on one thread, and it takes 10%
(one run each). A third of that is the shards' own ticks, which still wake a thread each.

### Tried and dropped

Each was run in alternating windows against a second cluster, on a busy machine. Differences under 10% are noise there.

| option | µs a write, without and with it | why not |
| --- | --- | --- |
| BoringSSL for traffic between nodes | leader 345, 359; saturated 71, 80 | No gain. |
| A platform thread for each session | gateway 520, 428 at 1,000 writes/s; saturated 70, 96 | Cheaper when there is time to spare, dearer when there is none. |
| `jdk.pollerMode=1` | gateway 555, 534 on four cores | Two switches fewer, and no clear gain. |
| Huge pages and compact headers | shard 760, 718 | No clear gain. |
| Those, with the serial collector | leader 429, 407; follower 241, 199 | It stops the process to collect. |

Letting the leader sync lazily, and commit on its two followers, would save a quarter of its time. Each commit would then wait for the
slower follower, which is paid for in the tail, so it was not built. Netty's native transport was not tried.

## A load

Stack samples of a leader during `COPY` were mostly in the lookup that proves each new key absent. A
load's keys mostly fall in one gap between existing rows, so `CommittedRows` seeks once to the end of
the gap, and falls back to lookups when gaps go unused. Locks also got a hash under which
neighbouring keys do not collide.

| a million rows, in `COPY`s of 20,000; one run each on a busy machine | leader's loop | follower's loop | difference |
| --- | --- | --- | --- |
| before | 7.2 s | 4.1 s | 3.2 s |
| after | 6.6 s | 4.5 s | 2.2 s |

The rest is applying the commit, which every replica does.
