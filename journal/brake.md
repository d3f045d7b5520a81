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

## What was measured

`scripts/tight-peak` ran one shard of a million rows at 730 updates a second, with 3 ms between replicas. Both clusters and the load shared four cores of a busy machine, so these are rough. `a609fccd` and `09c198ae` ran in turn, and every sum was right.
The brake and the two new rules for the lead were not timed apart.

| Hidden cap on each production node | Code | Idle p50; p99, ms | Branch + merge, s | Merge's p99; slowest, ms | Over 300 ms | New leaders in the merge |
| --- | --- | --- | --- | --- | --- | --- |
| None | before | 11; 19 | 6.7 + 12.4 | 188; 282 | 0 | 0 |
| | after | 11; 20 | 9.4 + 18.5 | 48; 75 | 0 | 0 |
| 0.6 cores | before | 43; 107 | 9.2 + 17.6 | 179; 220 | 0 | 1 |
| | after | 38; 105 | 10.4 + 19.8 | 441; 519 | **689** | 2 |
| | before | 35; 89 | 6.8 + 12.8 | 123; 156 | 0 | 1 |
| | after | 28; 73 | 7.5 + 16.4 | 272; 356 | **15** | 1 |

On full cores, one pair traded half as much time again for a quarter of the p99. **Under the cap the new code was worse in both pairs**, which [later runs](waits-on-one-machine.md#under-a-hidden-processor-cap) did not confirm. Those leaders were overloaded before the cycle began.
An earlier trace under a cap of 0.5 showed what no pace reaches: the node's compiler took up to 0.2 cores, most on a new leader, and compactions their least, 0.04. A cap also gives delays of over 50 ms, so the lead still moved.
The script needs a longer warm-up, and twelve cores, before it can judge a design.

## What a second reader found

On twelve shards at the peak, two cycles had 0 and 48 writes over 300 ms in branch, alter and merge, so the brake stays. More came just after a swap and around handovers, and the latter are not traced.

**The lead came back late.** In a loaded run of the tests, the preferred replica did not lead within two minutes. We guessed at the rule for starved machines, but no handover of that shard showed one.
The replica had warmed up for 91 s, and the lead came 35 s later. It needed 10 s without one tick at which it looked slower than the leader, which a warm-up and a noisy machine both prevent.
One that has stayed sound through its warm-up now needs half a second.

**The brake starved the copy that would mend the slowness.** With the near replica lost, commits stay over 50 ms, and only steps without work could raise that limit.
Now a mean of under 150 ms that outlasts a rest of 15 s counts as usual. In `BudgetTest`'s model, learning at rest alone gave the copy 4.8 of 8 processors (measured with the ceiling below), since older steps held the median down. Forgetting them gives it over 6.
The first 15 s are still lost, and above 150 ms the copy stays slow. Also, a wait that was priced during a rest was kept after it. A low pace now adds at most a second. Neither fix was timed on a cluster.

## What a third reader found

**A raised limit stayed raised.** Work that ran on taught the brake nothing, so after one long rest a mean of up to about 220 ms passed for usual until the work paused, however quick commits had become.
In `BudgetTest`'s model, commits of 100 ms did not brake work half a minute after the slowness had passed. Now a step with a mean of under 25 ms counts beside work too, which can only lower the limit. It was not timed on a cluster.

Left as they are, by reading: any rest teaches the limit, so a node with little history needs no long one. With few commits, one long rest may bring too few reports to move the median.
And where pieces queue for over a second, work gets its floor at any pace. `2d4e811b` itself only added tests.

## Bounds that the brake loosened

`cd23d117` changed `BudgetTest` to fit the brake. [Some were later restored in part](loosened-tests.md#judged-again-by-a-reader-who-had-eased-none-of-them).

| Case | Before | Now | Why |
| --- | --- | --- | --- |
| Speed is back, with commits slow on another machine | after 8 s | after 20 s | Without blame, a node must rest to learn that it is not the cause |
| Speed is back, after slow writes at a build's start | at once | a second later | The special climb for short builds is gone |
| An idle node's first grant | 140 MiB/s | 320 MiB/s | The ceiling starts at the whole machine |
| A hidden quota is found | with no timed write | with one timed write in each stall | The timer that saw stalls is gone |
| Work that gives way, or meets harm | keeps its floor | goes below it | That is the brake's purpose |
| The floor rises with what the host takes | tested | removed | The rule is gone, as said above |

We tried a ceiling that starts at an eighth of the machine, climbs by a quarter in each of its first ten steps, and forgets what was usual after 20 late steps (`42c689a9`).
It met the first three old bounds, but a process under a hidden quota was then stopped 3.35% of the time, against the test's 3%. It was left out: it trades writes for the speed of background work, and no cluster has run it.
