# What 48 shards and 1.5 billion rows showed

The figures are in [docs/scale.md](../docs/scale.md).

## The choice of size

The plan was 230 machines, with one for each production replica. Requests for 244, 208 and 108 had been refused, and one for 210 more
gave 145. With 156 we could run 36 shards, each replica alone, or all 48 with replicas sharing. We chose 48, because the question was what
the full fan-out and data break, and a third of the shards could still stand alone for comparison. The price is that every slow figure
has two suspects, size and crowding.

## What did not break

We expected trouble from connections, the catalog and the fan-out of a swap. None came: 160 nodes were up within a minute, a cut took
under a second, and the swap armed 48 shards at its first attempt. Gateways were added to the running cluster without a restart.

## What did

**A seed starved writes.** At 12 shards the first branch had not moved p99 at all, so we had given the copy no limit. Here it held writes
for up to 2.7 s. Probes on every machine showed no stall of the disk or the scheduler over 250 ms. They showed five machines with under a
tenth of their processor idle, each holding two replicas. A follower sends the seed so that its leader does not feel it, but that follower's
machine may lead another shard.

| Option | Verdict |
| --- | --- |
| A fixed rate | It must suit the smallest machine, and would cost a large one most of its speed. |
| The builder's signal, the leader's latency | The shard that suffers is another one than the sender's. |
| Low thread priority | About half of the time is the kernel's and the tunnel's. |
| **Space out pieces while the machine is over 75% busy** | Chosen. It needs no setting, and an idle machine sends at full speed. |

The comparison afterwards was small, and is not conclusive: two shards on three two-core machines at 730 writes/s, where idle p99 was
itself 50 ms. Neither build showed the long stalls.

| Three seeds in a row | Seconds | p99, ms | Slowest write, ms |
| --- | --- | --- | --- |
| Before | 28, 15, 12 | 30, 74, 53 | 77, 272, 118 |
| After, from a restart | 59, 14, 13 | 92, 27, 24 | 266, 82, 100 |

The 59 s is probably the cold compiler's work counting as load, which is a cost of this design.

**Slow branch replicas copied everything twice.** The symptom was that a trivial `ALTER` on a branch took 6.5 s, though a rename did not. We
first suspected the issuing of ids. It was the 5 s that a switch waits for a straggler plus 1 s for its digest, and the straggler was
fetching a snapshot. A seed's files were deleted 20 s after a majority had them, which is ample for 150 MB and not for 1.9 GB. It happened
13 times in the first seed and 11 in the second. The files now stay until nobody has read them for 20 s. In a third seed, with one replica
slowed on purpose, it did not happen.

**`merge status` lost a shard's rows.** The machine that replaced a destroyed one got its shadows in a snapshot, took the lead, and reported
zero rows copied. It now counts them.

## Not explained, or not fixed

- Losing a leader held writes for 1 to 3.5 s, against 0.4 s on one machine. The elections were not the cause: the logs show a new leader
  within about a second of each fault's start, and mostly half of one. One stall of 2.7 s began with no fault at all, when a restarted replica took its
  leadership back. So the likely cause is a leader whose write path is not compiled yet, on two cores that are also building or sending. The
  times run from when a write was due, so they include the queue that forms meanwhile. Compiling that path on followers too is the next thing to try.
- Loading slowed from 3.2 million rows a second to under 2. The machines with two replicas were short of processor, and on six machines the collector
  stalled allocations, for up to 3 s. No such stall came after the load.
- The leader builds slowest, since it also serves. See [quiet-builds.md](quiet-builds.md) for the hand-over that might mend that.
