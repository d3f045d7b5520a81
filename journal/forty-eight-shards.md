# What 48 shards and 1.5 billion rows showed

It was run twice. The figures of the second run are [apart](runs-at-scale-before.md). The first, at `1f47bb2`, took 102 s for the first branch,
223 s for the merge and 8 min 41 s in all.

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
| Space out pieces while the machine is over 75% busy | Built first. A comparison on two shards showed no long stall with it or without. |
| **Start slowly, and speed up only while processors are spare, for compactions too** | Chosen |

The copy was only half of the cause. Twelve shards with the same crowding repeated a stall of 553 ms, and there a compaction was running at full speed.
The seed's checkpoint flushes with the limiter lifted, the limiter kept 550 MB of credit from that, and the compaction that the flush set off spent it.
Pacing also had a cost that we had not foreseen: a branch replica gave up on its neighbour when one file took over 5 s, so production sent a
seed up to 2.2 times.

| First branch at 48 shards | Seconds | p99 against idle | Writes over 300 ms | Slowest, ms |
| --- | --- | --- | --- | --- |
| First run | 102 | 2.85 | 2,814 | 2,687 |
| Second run | 157 | 1.26 | 155 | 807 |

**Slow branch replicas copied everything twice.** The symptom was that a trivial `ALTER` on a branch took 6.5 s, though a rename did not. We
first suspected the issuing of ids. It was the 5 s that a switch waits for a straggler plus 1 s for its digest, and the straggler was
fetching a snapshot. A seed's files were deleted 20 s after a majority had them, which is ample for 150 MB and not for 1.9 GB. It happened
13 times in the first seed and 11 in the second. The files now stay until nobody has read them for 20 s. In a third seed, with one replica
slowed on purpose, it did not happen.

**`merge status` lost a shard's rows.** The machine that replaced a destroyed one got its shadows in a snapshot, took the lead, and reported
zero rows copied. It now counts them.

**Losing a leader held writes for 1 to 4 s**, in both runs, against 0.4 s on one machine. There were two causes: [cold code](warming-followers.md) and
[handshakes](handshakes-at-failover.md).

## Not explained, or not fixed

- The second run's merge took 426 s against 223, and had 2,970 writes over 300 ms where the first had under 62. The machines were others, and the
  host took up to 27% from some. On one quiet machine, three alternating runs put the newer code's merge 7% lower on 8 cores (1.70 to 1.78 million rows a
  second, against 1.85 to 1.97 at `5461dff`), and within the older code's range on two (0.46 to 0.52, against 0.47 to 0.62). So the code explains
  little of it there. Crowded machines that lose processor time [did repeat the slow writes](stalls-under-a-quota.md).
- In the first run, loading slowed from 3.2 million rows a second to under 2. The machines with two replicas were short of processor, and on six machines the collector
  stalled allocations, for up to 3 s. No such stall came after the load.
- The leader builds slowest, since it also serves. See [quiet-builds.md](quiet-builds.md) for the hand-over that might mend that.
