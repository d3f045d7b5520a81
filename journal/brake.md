# A brake for all background work

## The problem

[On twelve shards at the peak](twelve-shards-with-workers.md), one cycle had 155,572 writes over 300 ms, in two bursts. We guessed that the worker was the cause, since idle time is not free on a shared host.
That run's logs and thread clocks, read side by side, say otherwise.

- **The seed's burst.** A leader with a delay of 15 ms handed over to the follower that was lending the seed. Lending went on for the 18 s of the burst, since the allowance could not go below its floor.
  It took 0.4 cores in the node at normal priority, and more in the kernel and the network's tunnel. That machine's worker was idle.
- **The build's burst.** Six leaders handed over for slowness within 8 s, with delays of 14 to 42 ms against 2 to 5. A full machine makes a leader late, and a follower hardly at all, so the comparison was unfair.
  The two successors that we traced then served ranges and compiled beside leading. Their workers did give way, from 1.3 cores to 0.3.
- Handovers to a replica that had finished its build came in other runs too, 13 of them in two merges, and no write was logged as slow beside them.

So there were three faults: a floor that could alone overload a leader, a worker that nothing could slow, and a lead that fled from its own node's work to a machine with less room.

## The rules

The allowance had 17 constants, three tails of latencies, a timer that woke 100 times a second to assign blame, and a special climb for short builds. [Three rules](../docs/storage.md#how-it-stays-out-of-the-way) replace it.

| Option | Verdict |
| --- | --- |
| Put the worker under the allowance | Not built. On two cores it had settled at 0.55 to 1.2 processors, so healthy merges would lose what the worker gained |
| Rest for a second once a quarter of the commits take 20 ms (`6fdc1a0d`) | It cost a merge 4 to 6 s, and left the floors |
| Only the room, and a brake on the mean | Our first version. In `BudgetTest`'s model, work in the node then took the p99 past 1.25 times in four tests, and a hidden quota went unnoticed. So the ceiling came back, in 30 lines |
| Half pace after 5 s at rest | On a capped leader the worker came back while writes still queued: 445 and 1,085 writes over 300 ms in two merges, against 1,235 before the brake. Now it is a quarter after 15 s |
| A fixed limit of 50 ms | A cluster between regions would rest for ever. The limit also follows the median of commits with no work |
| No handover for a finished build | Not taken. At the peak a leader's worker had about half the processor time of a follower's, so the merge would take twice as long, and those handovers did no harm |

Blame is gone. A node whose work is not the cause learns so by resting, which costs it some seconds. The floor no longer rises with what a host takes: builds have left the budget, and for lending that rule did harm.

