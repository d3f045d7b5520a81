# What builds a backlog in a merge

## The problem

One shard on two cores a replica, at 60% of its capacity, [held writes for 0.7 s in a merge](compiling-without-guesses.md#what-is-left). We suspected the slices in which a build catches up, since each lasts a third of the time that it had queued.

## The trace

`scripts/new-leader` ran at 10,600 operations a second, and we read each thread's time on a processor and in the queue for one.

| second of the merge | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| slowest operation, ms | 208 | **410** | 270 | 183 | **308** | 251 | 40 |
| the loop runs, % | 48 | 49 | 56 | 50 | 55 | 50 | 27 |
| it waits for a core, % | 24 | 41 | 6 | 10 | 38 | 20 | 6 |
| compactions run, % | 34 | 46 | 5 | 0 | 24 | 33 | 15 |
| the optimizing compiler, % | 13 | 4 | 0 | 12 | 27 | 8 | 0 |

Catching up lay in seconds 4 and 5, so **the worst second came before it**. The build's flush had set off a compaction. The budget had put housekeeping off, but compactions always got 12 times the write rate, which at this rate is more than they can use. So no brake reached them.

On a quiet machine of 32 cores there was a second cause. In all twelve cycles, the followers built first and the lead moved 3 s later, just before the swap. The new leader then took over, swapped and compiled (0.3 to 0.65 cores) within one second.
That second and the next few held writes for 380 ms or more in every cycle. Six had the lower floor and the braked slices below, and their merges were no better: 420 to 2,333 ms at 8,300 to 9,700 a second, against 412 to 980 at 7,300 to 8,700.
In two of those six, a backlog of over a second stood from the branch on. That was not traced.

## The options

They were switched inside one cluster, whose replicas had *one* core each, at 7,300 operations a second of 12,200. That is harsher than the goal, and the machine was very busy. The table grew from 0.5 to 1 million rows, and the merges did and undid the change in turn.

| compactions | slices | a late build | compactions while the leader builds, % at most | slowest operation, ms; * if the lead moved |
| --- | --- | --- | --- | --- |
| 12 times | as before | 3 s | 28, 36 | 1,304*, 1,846* |
| 12 times | as before | longer | 31, 3 | 2,134*, 617 |
| 12 times | braked | longer | 38 | 2,565 |
| 2 times | as before | longer | 0 | 646 |
| 2 times | braked | longer | 14, 0, 0 | 1,733*, 1,022*, 266 |

| option | verdict |
| --- | --- |
| **While housekeeping is put off, the floor is twice the write rate** | Kept. Flushes go first and need less than that. It lasts two minutes at most |
| Slices of catching up follow the brake | Dropped, in "Let catching up take its slices as before". Writes gained nothing that showed. The work is only 0.1 s, and it took up to 3.3 s where it had taken up to 1.7 |
| Catching up pays the budget | 389 and 280 ms in two merges on two cores, which is no better. A rest only lengthens the time in which each write is made in both schemas |
| **A late build is waited for 3 s for each 1,000 commits a second, and 30 s at most** | Kept. At the customer's peak it changes nothing. No merge in which the lead moved stayed under 400 ms, and some of the others did |
| Compactions at a low priority | Not tried again: [they starve](store-layout.md) on a busy node |

## What is left

**The 300 ms are not shown to be met.** With both changes, a leader on two cores went through two merges at 7,400 a second of 12,300 with 370 and 265 ms. Its followers shared two cores with the load, so they built last, and the longer wait played no part.
The quiet run was not repeated with it.

A saturated leader on one core served about 8,000 operations a second in a merge, and 12,200 outside one. A merge adds a before-image to each write, and then a second schema, and the optimizing compiler waited for the core for up to 12 s. So 60% of the capacity outside a merge is 90% of that inside one.
