# Twelve shards, with workers and batched replication

**The question**, written before the run. One machine has no distance between nodes, no link that binds, and no host that takes a node's processor away. On 0.3.0 those made a third of the
writes during a merge at the peak take over 300 ms. Do the worker, shared builds, cheap drops and batching remove that on the same layout, and what binds next?
Twelve shards are the smallest layout with a run of 0.3.0 to compare with, and with enough machines that some are slow. The code is `a8082264`.

[The manual](../docs/scale.md) has the first run's table. Beside 0.3.0, which ran once on other hosts:

| | 3,750 writes/s: 0.3.0 | now | 8,750: 0.3.0 | now |
| --- | --- | --- | --- | --- |
| branch + alter + merge, s | 49 + 40 + 60 | 34 + 37 + 41 | 57 + 37 + 104 | 44 + 33 + 49 |
| then until settled, s | 287 | 132 | not waited for | 106 |
| writes over 300 ms | 1,080 | 0 | 640,000 | 155,572 |
| of those, after the swap | 1,077 | 0 | 299,000 | 77 |

The stalls after the swap are all but gone. Two bursts remained at the peak, of about 15 and 20 s: as the seed began, and in the first half of the build.
A write waited 200 to 900 ms on several shards in turn, and the rest was waiting for one of the load's 384 connections, which are all busy once the mean latency passes 44 ms.

Cores in use during the second burst, from each thread's clock:
- A slow leader's shard loop took 0.21 to 0.33, where quiet leaders took 0.01 to 0.08. Its log named other requests, applying the log, and reads of the store.
- The worker kept 0.35 to 1.2 on those same machines. The idle class did not stop it, so the loop did not simply lack a turn.
- Serving ranges to peers took up to 0.27 in the node, at normal priority. Work outside Java, mostly the network's tunnels, rose from about 0.3 to 0.5.

What binds the cycle's length, at the lower rate:
- A replica's build took 20 s at the median, from 13 to 48, and reading it back took 4 to 13 s more, after the build and not beside it. One branch replica took 24 + 7 s.
- Workers had only 0.5 to 1.0 of the two cores. On branch machines the node's compiler, compactions and copies took about 0.4 beside the alter.
- Receiving a seed took 0.7 cores in the worker, which started only with the seed, and so ran cold.
- Replicas fetched 18% of their ranges. In three builds the lead changed 31 times, mostly for slowness, so merges still move leaders.

**The second question**, written after the first run and before the next. The peak still stalls where a build or a seed shares a machine with a leader. Is that the fetching between peers, or a worker that never rests?
One machine showed neither. The same layout runs cycles at the peak back to back, with each of the two switched on and off.

The trial is `6fdc1a0d`. *Rest* holds all background work at its floor, and the worker at a twentieth, for a second after a quarter of a shard's commits took over 20 ms.
Each setting ran once, in this order, and every second cycle undid the change. All 381,319,074 rows were right, and no request failed.

| Fetch | Rest | Change | Branch + alter + merge, s | Idle p99; merge's, ms | Over 300 ms: idle, 20 s | branch | merge | after the swap | Slowest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no | yes | standard | 34 + 33 + 36 | 46; 49 | 0 | 0 | 0 | 761 | 684 |
| yes | no | undone | 24 + 32 + 32 | 61; 67 | 157 | 485 | 4 | 19 | 774 |
| no | no | standard | 46 + 27 + 32 | 73; 60 | 126 | 43 | 0 | 154 | 672 |
| yes | yes | undone | 37 + 41 + 38 | 50; 68 | 0 | 0 | 59 | 2 | 477 |

**The guess that the collapse would repeat was wrong.** The second row is the unchanged code, and on these hosts it did not collapse, so the run cannot say what would cure it. The trial was taken out again.

It does suggest three things, each from too few runs:
- Fetching gained no time: 32 and 38 s with it, 32 and 36 without. Only the merges that fetched had writes over 300 ms. It also lost on [one machine](fetch-or-build.md), so it should be deleted unless a planted slow replica shows a gain at this size.
- Only the seeds without rest had writes over 300 ms. Resting cost a merge 4 to 6 s.
- Idle stretches had stalls of 600 ms too. Most of the stalls that were looked at were on one shard, and several ended with a change of its leader.

The collapse should next be planted: two-core nodes, the peak's rate, and a neighbour that takes a fixed share of a leader's machine.

## On one machine

Eight cores of an otherwise idle machine held both clusters and the load: `bench --shards 2 --replicas 3 --rows 5000000 --rate 1000 --cross-shard 0.1 --warm-up 15 --idle 8`. The two builds ran in turn.
The host took over 30 processor-seconds from each of the first pair. Every row was right, and no write took over 300 ms.

| | 0.3.0 | `8e772360` |
| --- | --- | --- |
| the cycle, s | 35.4, 30.4, 23.7 | 32.4, 21.8, 21.1 |
| branch | 5.5, 5.0, 5.0 | 6.6, 5.9, 6.3 |
| alter | 13.1, 8.8, 6.4 | 10.8, 6.1, 4.4 |
| merge | 16.5, 16.4, 12.2 | 14.7, 9.5, 10.1 |
| settled, from the start | 97, 83, 77 | 67, 58, 56 |
| write p99 when idle, ms | 14, 9.0, 7.0 | 20, 9.2, 12 |
| in the branch phase | 22, 17, 13 | 35, 20, 36 |
| in the merge | 30, 20, 12 | 23, 24, 16 |

So the cycle is shorter and settles sooner, but the first branch is a fifth slower, and writes were slower when idle and beside the seed in every pair. That is not traced.
