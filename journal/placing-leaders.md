# One policy places leaders

## The problem

At 48 shards a merge waited 409 s for one throttled leader whose followers had finished in 86. And leaders stayed on sick machines: stopping
one for 40 ms in every 100 took the write p99 from 5 ms to 45, for as long as it lasted. The rules for leaving were branches of one method,
each with its own idea of a good successor. Two more would have passed the lead back and forth.

`PlacementPolicy` is now one pure class. A move that can wait never goes where another reason would move it from again.

## What to compare

| Option | Verdict |
| --- | --- |
| The leader's commit latency against its own past | Not built. It cannot tell a sick leader from more load or slow followers, and a leader that starts sick has no past. |
| Round trips from the appends, which are free | Not built. A leader sends only while it runs, so it hardly sees its own pauses. And only a trip between the followers shows whose link is slow. |
| The lateness of ticks | Not built. A tick is 50 ms and a quota's period 100, so ticks can miss every pause. |
| **Every replica samples timers at random, its syncs and its round trips** | Chosen. It costs each replica 40 timers and 10 messages a second, only under load. |

A leader is always busier than its followers, so the queue of its own work is not sampled. What leaks through anyway is caught by one trial:
the invitation carries the old leader's delay, and a successor that is as slow stays.

## What the simulation corrected

`SlowLeaderSimulationTest` throttles, delays or slows the disk of one, two or all replicas, or of whichever leads.

| First guess | What happened | Change |
| --- | --- | --- |
| Compare present values | With all three throttled, 4 of 200 seeds moved the lead, on a follower's lucky second | A follower reports a peak that halves in 2 s: none of those 200, and 4 of 1,000 |
| 20 samples a second are enough | Those 4, and 2 in which the lead chased the load | 40 a second: 1 of 1,000 |
| Add the three delays | One pause counted up to three times, so equal replicas read 70 and 30 ms | Take the longest: none of 1,000 |
| Sample a sync that is under way | One long sync filled the window | Each counts once, unless it hangs for a second |
| A slow disk does not hinder a handover | The leader read entries back from it, to send and to apply, and every try ran out of its 200 ms | A leader keeps unapplied entries in memory |

Real processes found one more. At about five writes a second a leader could sample while a follower did not, and no samples read as no delay.

## When the only built replica is slow

In production it does not get the lead. A swap needs a second built replica anyway, so leading from the slow one gains the merge nothing and
costs every write. If it already leads, it stays until a peer has finished. On a branch the work wins, since a slow answer beats none.

## Results

See [replication](../docs/replication.md#slow-leaders) for the method. Before, the p99 stayed at 45 ms. Now it is back in the fourth second. Of that, 2 s
are the wait that keeps a burst from moving the lead. Nothing moved with the cluster saturated. With all three replicas throttled, the lead
went back once to the preferred one, which was then no worse than the rest.

## A machine that is slow in short pieces

At twelve shards a real-time process took 2 ms of every 3 from a leader's two cores. It led for all of those 150 s, its writes took up to seconds, and no branch could start,
since a cut needs every shard within 100 ms. There were two faults.

- **Seven handovers ran out of time.** The leader must apply its log before it invites its successor, and it had more than 200 ms of requests queued. Time spent on that queue no longer counts.
- **Its delay was at the threshold.** Timers were 2 to 6 ms late and round trips took 8 to 12 ms, where its followers had 0.2 to 1 and 3 to 4.5. Later code, with fewer messages, did not try at all.
  A late wake-up now counts four times. The leader's own queue is still left out, since it would move the lead under any heavy load.

## A leader that was left for six seconds

At twelve shards a leader's host took up to 1.2 of its two cores, and writes took 2.8 s before the lead moved. That replica had got the lead by finishing a build first. Three causes were found by reading, and each then shown in a test.
Which of them was at work in that run is not known.

| cause | change |
| --- | --- |
| The 2 s were 40 ticks, and a process that hardly runs has few ticks | A tick counts for the time since the last. It counts four times while writes or ticks wait 90 ms, and never for more than half of the 2 s |
| Every invitation carried the old leader's delay. So a replica that got the lead for any reason during a busy time stayed for 10 minutes, unless it was twice as slow as that | Only a move for slowness passes it on, and the moves that follow while the load is suspected |
| A move that can wait went to a follower with up to twice the leader's delay, though the leader's includes its load | A quarter more |

On real processes, with a core for each replica, 912 operations a second and 3 ms between them. One run each, and both with batches:

| the leader | seconds until the lead moved, before | after | slowest operation, ms, before | after |
| --- | --- | --- | --- | --- |
| Shares its core with 12 busy processes | 2.9 | 1.0 | 681 | 839 |
| Loses 8.5 ms of every 10 to a real-time process | 2.4 | 1.2 | 1,605 | 1,213 |
| Is stopped for 200 ms in every 240 | 6.5 | 1.4 | 2,084 | 532 |

So a machine that loses most of its processor at once still holds writes for over 300 ms.

A share of stolen time from `/proc/stat` was considered and not built: late timers show that too, and also a quota or a neighbour in the same machine.

## A first copy stays on its machine

On 48 shards two branch leaders fell silent as their copy began, and lost an election. The winners made the copy, which tied the lead to them, so two machines copied and built for two shards each.

| Option | Verdict |
| --- | --- |
| Start the builder's rehearsal later | Not taken. It is only a suspect, and a cold process has other reasons to pause |
| Longer timeouts on the whole branch cluster | Not taken. Every failover there would pay |
| **A replica that has no copy yet stands 2 s later** | Taken. It could answer nobody, and 2 s is little beside the copy |
| **A leader of under 10 s returns work that it is not ahead with** | Taken, for a longer pause or a handover. An older leader may be nearly done with a build that counts the same |

## What is left

- A move for slowness or work waits for a warm successor, which can take 90 s after a start.
- A successor that has only rehearsed uses more processor than its predecessor for its first seconds.
- Stalls of under 100 ms that are rare stay above the 90th percentile, though they can own the p99. [Longer ones count](bugs/slow-leader-stays.md).
