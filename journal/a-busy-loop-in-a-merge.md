# A busy loop in a merge

## The problem

One shard on two cores a replica, at 60% of its capacity, [held writes for 0.5 to 1.2 s in a merge](leading-in-a-merge.md#at-60-of-a-shards-capacity), and for up to 1 s after the swap.
We suspected a regression, since an earlier build had [265 and 370 ms](backlog-in-a-merge.md#what-is-left). No older build was run again. But that figure was taken at 7,400 operations a second, and these runs have over 10,000.

## The trace

`scripts/new-leader` ran with each thread's time on a processor and in the queue for one, once with a flight recording and once with `perf`. This merge was at 10,000 a second of 16,700.

| second of the merge | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the leader | | flushes | builds | | | | | catches up | fetches, swaps | flushes | | | |
| slowest operation, ms | 70 | **459** | **473** | **472** | 282 | 101 | 97 | **692** | **936** | **652** | 267 | 139 | 65 |
| the loop's thread runs, % | 46 | 48 | 66 | 75 | 63 | 50 | 58 | 80 | 59 | 60 | 71 | 57 | 36 |
| it waits for a core, % | 9 | 15 | 28 | 20 | 9 | 12 | 12 | 15 | 32 | 19 | 10 | 12 | 5 |
| flushes, chores and readers, % | 0 | 8 | 18 | 7 | 0 | 0 | 0 | 3 | 29 | 28 | 0 | 0 | 0 |
| the optimizing compiler, % | 4 | 4 | 16 | 1 | 1 | 4 | 6 | 19 | 19 | 10 | 0 | 0 | 1 |
| the collector, % | 5 | 20 | 0 | 7 | 5 | 5 | 5 | 6 | 4 | 5 | 5 | 16 | 6 |

**The limit is the shard's loop, and not its two cores.** At its capacity the leader uses 1.4 of them. At 60% the loop is busy for 55% of the time, so a few seconds of anything more build a backlog that takes as long again to drain.

| % of a core on the loop, by `perf`, at 11,100 a second | a revert is kept | the worker builds | catching up | draining, after the swap |
| --- | --- | --- | --- | --- |
| All | 55 | 79 | 69 | 78 |
| Slices of catching up | 0 | 0 | 19 | 0 |
| Lookups of before-images, and the slices' own | 0 | 6 | 11 | 0 |
| All of RocksDB's lookups | 14 | 20 | 22 | 17 |
| RocksDB's writes | 12 | 11 | 8 | 13 |

- **The slow seconds after the swap are the backlog from before it.** The profile shows no step for a kept revert, and once the backlog had drained, latencies were as before the merge.
- **Catching up fed on itself.** A slice lasted a third of its own wait, and then read its entries back. So a backlog gave a quarter of the loop away.
- **Fetching hot rows took a third of a core** in the second of the swap, on top of that backlog. It is meant for files that were written past the page cache, and these had been read back through it.
- **The brake does not see this backlog.** It goes by commits, which pass the line of new work. With writes 400 ms late, their mean was 4 to 12 ms, against a limit of 11.4. That is why [slices that followed the brake](backlog-in-a-merge.md#the-options) had gained nothing.
- It was not deoptimization: the merge lost seven compiled methods. Nor the collector, whose cycles took about as long as outside a merge, but for one of 370 ms in the second second.

## The options

They were switched inside one cluster at 10,500 a second, whose merges did and undid the change in turn. The table grew from one to two million rows, and **later merges ran on warmer code**, so the rows below flatter the later options.
"Try knobs for a build's slices, hot rows and a brake on the intake" has the code. The threads' settings were changed from outside.

| option, in the order run | slowest operation in each merge, ms | verdict |
| --- | --- | --- |
| All background work rests while requests queue, catching up too, and no fetch | 421, in the first merge | No. The merge took 15 s, and 4 of them with each write made in both schemas |
| As it was | 482, 821, 234 | |
| The loop at nice -15, and at -5 | 173, 374; 402, 208 | It needs privileges |
| Scheduler slices of 0.5 ms for the loop | 733, 443 | No gain |
| The network's and the log's threads in `SCHED_BATCH` | 128, 120, 418, 164 | A gain, and not taken: see below |
| Only the log's; only the network's | 580, 274; 501, 268 | |
| **Slices of a fifteenth of their wait** | 316, 212 | Taken, but only within a second of a line of over 32 requests. Beside a bulk load, which has none, they keep their third |
| That, and `SCHED_BATCH` | 101, 103 | |
| **No fetch of hot rows** | 275, 136 | Taken, unless the files are too large for the page cache or the store is cold |
| Both of those taken | 177, 176 | |

The loop waits for a core while the two have 0.4 idle. Our reading is that the threads that it wakes take its own. In `SCHED_BATCH` they cannot, and its worst second's wait was 12 to 20%, against 14 to 25. But they would then also wait behind a compaction or a compiler at any load, for up to a tick.
That was not measured, and [this kernel packs threads](quiet-builds.md#asking-the-kernel-for-other-treatment) onto few cores, so part of the gain may be its own. A filter in front of the before-images would save at most 6% of a core, and was not built.

## The result

The earlier code and both changes ran in turn on twelve cores, each in a new cluster, with `scripts/new-leader DIR warm capacity cycle handover --rows 1000000`. Every sum was right, nothing failed, and no lead moved in a cycle.
In all runs but the third with both changes, a tracing copy of the script ended the merge at the swap, and not at the branch's rebase.

| slowest operation, ms (count over 300 ms) | before | with both changes |
| --- | --- | --- |
| Capacity, thousands a second | 18.4, 14.7, 12.0 | 17.7, 17.3, 14.4 |
| Branch and alter | 173, 678 (526), 68 | 138, 143, **364 (91)** |
| The merge | 1,223 (30,220), 664 (4,182), 1,293 (17,843) | 198, 257, **474 (460)** |
| The 13 s after it | 911 (34,887), 422 (337), 889 (10,554) | 203, 71, 205 |
| A handover | 137, 352 (39), 527 (196) | 105, 183, **673 (2,458)** |

**Two runs of three held no write for 300 ms, and the third missed.** The machine's other cores were overloaded during the later runs, and the same two cores then did up to a third less.
The third run was late in phases that neither change touches, too. Its merge was late in its first three seconds, and not at the swap.

Each change also ran alone, twice, in those noisy minutes. Neither was enough.

| slowest operation, ms (count over 300 ms) | capacity | the merge | the 13 s after it |
| --- | --- | --- | --- |
| Thin slices alone, at any load | 11.9, 18.6 | 416 (194), 872 (19,748) | 144, 624 (14,286) |
| No fetch alone | 13.8, 16.2 | 552 (267), 952 (11,772) | 194, 414 (111) |
| Both, by the same switches | 16.5 | 310 (1) | 284 |

The second run with thin slices began its cycle 1.4 s behind, before any work. The script seems to have taken the load's start for calm.

The leader's catching up took 1.2 and 1.9 s in two runs with both changes, where it had taken 1.3 to 2.1 with its fetch. On a loop that stays full it can take five times as long as before.

## What is left

- **There is little room.** While it catches up, the loop is still busy for 75 to 80% of the time, and waits for a core for the rest. A host that slows it by a fifth brings the backlog back.
- Nothing was changed at a build's start, where the flush, the before-images and the compiler held writes for up to 0.5 s.
- The brake is still blind to requests that queue.
- A table over 512 MB still has its hot rows fetched. That was not run at this rate.
