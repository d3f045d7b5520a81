# Who leads in a merge

All figures are read from the logs and samples of [one run on 48 shards](full-size-after-the-first-changes.md), with a cycle at 15,000 writes a second and one at 35,000.

## The merge that waited 53 s

We suspected that one tick at which a follower looks slower starts the count for `LATE_BUILD` again. That was possible, and it was not the cause.

| Shard 42 | |
| --- | --- |
| 14:50:15.9 | One follower leaves the lead for slowness, with a delay of 22 ms. It is a relapse, so it reports that delay for four minutes |
| 14:51:00.8 | The other does so too, with 25 ms |
| 14:53:25 | Both have built. Both are "slow beside the leader", which has 2 ms |
| 14:54:18.9 | The lead moves, four minutes and 3 s after the first line |

So a memory that keeps the lead from going back and forth also held a merge. A built follower is now judged by its present delay, and once only the leader is awaited, any built follower with a delay of under 50 ms now gets the lead. And a tick that says otherwise takes two ticks off the count, as it does for slowness, where it had cleared it.

## When to move

| Seconds of a build, median of 48 shards | First replica | Second | Last, mostly the one that had led |
| --- | --- | --- | --- |
| 15,000 a second | 23 | 25 | 36 |
| 35,000 | 22 | 23 | 44 |

The last column includes about 10 s without the lead. A leader's worker has little over half of a follower's speed.

[The earlier rule](compiling-without-guesses.md#a-merge-that-leaves-the-lead) waited for both followers, on the thought that an earlier move ends no merge sooner. But it frees the old leader's machine, and where one follower is slow, the old leader is the second replica.
Those shards were the merge's tail: their replicas took 23, 40 and 58 s; 23, 43 and 51; and 25, 46 and 55. Nor did the rule save many moves, since 37 and 46 of the 48 leads moved anyway.

| Option | Verdict |
| --- | --- |
| Never move | The merge would take as long as the slowest leader: 82 s at the peak |
| Move once both followers have built | The earlier rule |
| **Move 3 s after the first has built** | Chosen. A leader that would end at 45 s, beside a follower that ends at 23, ends at about 36. That is computed from the speeds above, and not measured |
| Move at once | It would gain the tail 1.3 s more, and add handovers to every merge of a few seconds |

## What a handover costs

The old leader's decision and the new one's election were within about 50 ms of each other in the 83 moves for a late build. At 15,000 writes a second, most held a lone write for 40 to 160 ms. The bad ones were bad afterwards, for one to three seconds.

| Cores of two, mean of the 46 successors at the peak | Busy | The loop | Readers and timers | The compilers |
| --- | --- | --- | --- | --- |
| Its first whole second | 1.42 | 0.25 | 0.20 | 0.11 |
| Ten seconds later | 1.16 | 0.17 | 0.15 | under 0.02 |

Each such successor that we traced with writes of over 400 ms had a full machine, of which the compilers took 0.2 to 0.3 cores and its host as much. So the cost is not in transactions, gateways or the old leader's queue, but in [code that the successor had not run](one-bad-machine.md#a-first-takeover), on a machine with a third to spare.

## At 60% of a shard's capacity

`scripts/new-leader DIR warm capacity cycle handover --rows 1000000` ran twice side by side on a quiet machine, with two cores for each replica. One of each pair ended with `failover` instead. Every sum was right.

| Slowest operation, ms (count over 300 ms) | A busy leader's build is waited for longer | It is waited for 3 s |
| --- | --- | --- |
| Operations a second | 8,600, 8,600 | 9,900, 8,900 |
| Branch and alter | 81, 75 | 67, 98 |
| The merge | **962 (20,651), 719 (6,352)** | **1,214 (78,477), 522 (3,747)** |
| Its seconds, and new leaders | 15, 13, and none | 10, 10, and two each |
| The 13 s after it | 777, 452 | 965, 412 |
| A handover; a kill | 78; 246 | 80; 303 |

A handover is now free there, and **the merge still misses the 300 ms, with no handover too**. So the longer wait stays, and "Wait no longer for a busy leader's build than for any other's" was reverted.
These merges were [traced later](a-busy-loop-in-a-merge.md). [An earlier trace](backlog-in-a-merge.md#what-is-left) found that a merge takes a third of a leader's capacity. The slow seconds after the swap, which the entry on [compiling](compiling-without-guesses.md#the-result) did not see, were its backlog.
