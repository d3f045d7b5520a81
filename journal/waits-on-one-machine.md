# The promised waits, on one quiet machine

0.4.0 listed several waits that it had never traced, and most had no script. We wrote those first, on [timing.py](../regressions/timing.py), and ran them on a machine of 32 cores that did nothing else.
70dcf0bd and the work on 0.5.0 took turns, three times each. The scripts ran side by side on cores of their own, and shared one disk. Figures are the slowest write in ms.

| Script in `regressions/waits` | Promise | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- |
| `clean-restart-holds-writes`: the worst of three restarts, beside merges | 100 | 62, 63, 60 | 75, 67, 63 |
| Its 15 s of merges before any restart | 300 | 58, 71, 56 | 134, 45, 58 |
| `lost-leader-holds-writes`: the worst of three, at about 2,600 writes a second on four cores | 1,000 | 465, 423, 467 | 433, 453, 412 |
| `swap-beside-large-commits-holds-writes`, twice a run | 300 | **304**, 191, 256, 199, 97, 195 | 171, 121, 146, 147, 114, 171 |
| `merge-of-thousands-of-tables-holds-writes`, 3,000 | 300 | 171, 117, 136 | 158, 147, 117 |
| The same with `TABLES=12000` | 300 | **371**, 241, **366** | 259, 278, 278 |

No fix was aimed at these, so the better figures of 0.5.0 prove nothing, and the scripts stay open. The timer then left out a write that was still held a second after the work had ended; a second reader found that.
The restart and the lost leader did not show their bugs at all. Their clients wait for each answer, so no backlog builds as it does under an open load. A write beside merges alone took as long as any beside a restart, which fits the guess that the restart was not the cause.

## The cycle at the peak rate

`taskset -c 0-7 anabranch bench --shards 4 --replicas 3 --rows 3000000 --rate 2900 --warm-up 20 --idle 10 --settle 15` gives each shard the 730 writes a second of [the run at scale](../docs/scale.md), with both clusters on eight cores. Every row was right in all six runs.

| Slowest write, ms | 0.4.0 | 0.5.0, at 7996d902 |
| --- | --- | --- |
| Idle | 16, 14, 14 | 22, 12, 12 |
| The first copy | 160, 48, 162 | 54, 61, 134 |
| The merge's build | 108, 65, 60 | 187, 87, 108 |
| The swap | 70, 218, 93 | 220, **311**, 95 |
| The ten seconds after it | 53, 195, 93 | 243, 224, 73 |

Four writes took over 300 ms, all at one swap. There reads were as slow as writes, and the median write took 153 ms, so all work was slow for about a second. That suggests processors, and not the swap's hold. It was not traced, and three runs cannot tell whether 0.5.0 is worse. 
We guessed that a first swap makes the compiler throw away speculative code, and turned speculation off (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`). These runs had `--rows 500000 --warm-up 25 --idle 5 --settle 15`, at 16d03a5b, with four clusters side by side on eight cores each.

| Speculation | Runs | Slowest write from the merge on, ms | Runs with a write over 300 ms |
| --- | --- | --- | --- |
| As shipped | 6 | 233 to 399 | 1 |
| Off in gateways | 6 | 148 to 528 | 1 |
| Off everywhere | 4 | 399 to 451 | 4 |

So that is no cure, and it was not kept. The first two rounds, in which the cores waited longest for their host, are left out: one timed out, and in the other the four clusters were up to 3 s behind. Writes were already slow during the build, before the swap, which fits a machine with no room left. The cause is still not traced.

## What was fixed

- [Failovers that kept coming excused an overload](bugs/failovers-excuse-an-overload-for-good.md).
- [A run of costly rows in a branch's commit](bugs/costly-rows-of-a-load-hold-a-neighbour.md).
- In part, [a build of a table larger than memory](bugs/build-of-an-uncached-table-holds-writes.md).

Not tried: a cut beside slow shards, and 25 branches after a merge.

## Under a hidden processor cap

[Two pairs of runs](brake.md#what-was-measured) had suggested that the brake makes writes worse there. [A script](../regressions/waits/cycle-under-a-hidden-cap-holds-writes.py) now stops each production node by signals whenever it has used more than its cap, at 730 updates a second.
A leader needs about 0.4 cores for that load alone. These runs are of b42ca4f9, on four cores of a busy machine, and the first on eight. Each figure is the slowest write in ms, with the count over 300 ms.

| Cap, cores | Code | 25 s with no work | Branch | Merge | 10 s after it |
| --- | --- | --- | --- | --- | --- |
| 0.6 | As shipped | 142 | 47 | 190 | 55 |
| 0.5 | As shipped | 192 | 85 | **469** (1,100) | **352** (83) |
| | | **389** (268) | 140 | **308** (9) | 245 |
| | No brake | **312** (6) | **1,703** (1,332) | **11,360** (14,702) | Too far behind to send any |
| | | 242 | 74 | 236 | 194 |
| 0.45 | As shipped | 268 | 56 | **366** (136) | 95 |
| | The lead stays during work | **434** (1,053) | 108 | **499** (1,204) | 208 |

The runs without a brake were the worst and the best at their cap, so they do not show that it does harm. Three of the seven runs broke the limit with no work at all, so runs differ too much for two pairs to decide.

We read each thread's processor time, second by second, around five of the stalls.

- **The compiler takes the room.** The leader's took up to 0.2 cores, while its worker had mostly come down to under 0.1. Its low priority means nothing to a cap, and the brake does not reach it. A collection took up to 0.09 more.
- **The lead moves in vain.** A capped leader always looks slower than its followers, so each run had three to six handovers. Many stalls began within a few seconds of one, as the successor compiled a leader's code under the same cap.

So we tried keeping the lead in place while its node has work to shed, and for a finished build. That is the last row: the leader then stalled by itself, on its compiler and its collector. It had one run, and was not kept. We know no safe way to rest the compiler, so the bug stays.

## Three fault lanes, with their rules on time

`scripts/faults F large,seeds,reverts --seed 50201 --minutes 7` ran at 37ede4ee, with eight cores for each lane. Other work had the remaining eight.

| Lane | Faults | Acknowledged writes | Slowest with no fault in production | Verdict |
| --- | --- | --- | --- | --- |
| `large` | 7 | 90,523 | 94 ms | Every rule held. Its restart held a write for 72 ms, and its lost leaders for 376 and 465 |
| `seeds` | 7 | 88,287 | 119 ms | Every rule held |
| `reverts` | 5 | 62,535 | 542 ms | **42 writes took over 300 ms.** Every other rule held |

Three minutes of the same `reverts` on 70dcf0bd had 15 such writes, of up to 587 ms. Several of the 42 came with no command under way, beside the lane's large commits. The leaders logged slow writes at those times, but we read only the lines around restarts, so they are not traced.

### What holds them in `reverts`

Production's own clients cause them: three large commits of 400,000 rows, and counts of that table, on nodes of 768MB with four shards each and no optimizing compiler. We ran `scripts/faults F large,seeds,reverts --lane 2 --seed 50201 --count 1 --only 'empty disk on branch leader'` on eight cores of a busy machine, with a flight recording.

- **The collector falls behind.** Threads of the three production nodes waited for memory 430 times in 50 s, for up to 205 ms. The heap of 334 MB filled, with about 130 MB left after quiet collections. The leaders' logs mostly blame applying the log or the followers, since such a wait stops only the thread that allocates.
- **Processors are short.** During the stalls, production's scans, slices, compactions and collectors left under two of the eight cores idle. With no wait for memory left, trivial tasks still took tens of milliseconds.

| One run each | Waits for memory | Writes over 300 ms |
| --- | --- | --- |
| As shipped | 430 | 47 |
| Three collector threads, and more room for bursts | 336 | 30 |
| Three times the heap, which the node does not have; two large commits in place of three | 0 | 11 |

We first suspected a task of 700 ms in `SliceReader`, seen once on three shards at the same moment. The recording showed that wait at 130 ms at most.

Then we tried slowing large commits. A turn of over 60 ms lengthened all later rests, up to 250 ms, and each quick turn took an eighth off again. Both builds ran in turn on a quiet machine, two lanes at a time, with other clusters on its other cores.

| Six runs each | Writes over 300 ms | p99, ms | Slowest, ms | The first large commit, s |
| --- | --- | --- | --- | --- |
| 7409b1c0 | 73 to 116 | 211 to 254 | 802 to 1,241 | 31 to 42 |
| With lingering rests | 41 to 86 | 173 to 201 | 690 to 1,524 | 38 to 47 |

Neither change was kept: every run still broke the rule, the slowest write was no better, and large commits held their locks longer.

Last we paced scans. While the brake acted or the machine was full, each slice of a scan was followed by a rest of five times its length, up to 250 ms. These runs are of b42ca4f9, on eight cores of a busy machine.

| Two runs each | Writes over 300 ms | p99, ms | Slowest, ms | Large commits |
| --- | --- | --- | --- | --- |
| As shipped | 51, 35 | 196, 210 | 692, 620 | 3, 3 |
| With paced scans | 35, 75 | 202, 248 | 806, 846 | 2, 3 |

That gained nothing, and was not kept. With scans paced, the shards' loops and the compactions each still took up to 0.9 cores on a node. Compactions always get 12 times the rate of writes, so no pace reaches them beside a large commit.

### A seed that resumes

The run that had once failed `WORK_RESUMES` passed: `scripts/faults F large --seed 4402 --count 1 --only 'resume.*seed.*'`.
