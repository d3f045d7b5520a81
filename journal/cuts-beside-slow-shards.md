# Cuts beside slow shards

## The problem

On 48 shards of two-core machines under 15,000 writes/s, a first branch had all its copies and then spent 73 s on void cuts. Each time another shard "was busy with a large or slow commit".

A cut does need all shards within one short window. Each holds its votes, settles the transactions that it has prepared, and answers. Only when all have answered are the markers sent.
A hold ends 90 ms after the first vote has met it, and at 750 transfers a second some shard's is met at once. So the slowest of 48 has 90 ms.

It spent them on two rounds of its log, one after the other. First it waited until all that it had proposed was applied, even with no transaction prepared. Then it waited until each outcome was applied.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| A longer hold | Writes come first. |
| Start a live branch at a void cut | It would always work, and no query could tell, since a live branch's shards move apart at once. But `start_position` is public, and is promised to split no transaction. A pause would gain nothing. |
| Cut at a stamp, as a [moment](moments.md) does | It holds nothing, but it is no prefix of the logs, and a branch's position is one. The mirror would have to undo later commits, as for [the past](branches-of-the-past.md). |
| Let each shard mark as soon as it has settled | News of a marker reaches the slow shard with the next statement. It would have to void the cut, or hold every write until it has settled. |
| **Wait only until each outcome is proposed** | Chosen. |

A marker counts only if the leader that began the hold proposes it, so it follows all that this leader proposed before. An outcome need therefore not be applied. A vote must still be, since no outcome is known before.
So a shard with a vote under way needs one round, and one with nothing prepared answers at once.

## What it gains

The scenario of `SlowCutSimulationTest`, in virtual time: two or three shards, 16 clients that write two rows at a time, and slow syncs on a majority of one shard. Each of four seeds paused a branch ten times, and was given up after 60 tries.

| A sync takes, ms | True cuts of all tries, before | After |
| --- | --- | --- |
| 10 | 40 of 40 | 40 of 40 |
| 20 | 40 of 41 | 40 of 40 |
| 35 | 40 of 71 | 40 of 41 |
| 50 | 32 of 222 | 40 of 45 |
| 70 | 5 of 240 | 40 of 57 |

## What is left

The window is as short as it was. A shard whose process stands still for 90 ms, or whose vote takes that long, still voids the cut. We did not trace which kind of slowness the 48 shards had, so these figures do not say how much of the 73 s is gone.

## Waiting for calm

Tries came about twice a second, blind to the shards, so they missed short calm spells and held commits in vain. Now, after a void cut, the catalog asks every shard to finish a round of its log, which holds nothing. It repeats that until all do so within 90 ms, for at most 3 s, and then holds at once.

In the same simulation two machines' syncs took 250 ms, but for 450 ms in every 3 to 8 s. Four seeds made 48 cuts in all.

| Clients | Tries, before and after | Seconds, before and after |
| --- | --- | --- |
| 48 | 319, 100 | 250, 166 |
| 48, with probes for at most 0.4 s and shorter rests (not kept) | 319, 187 | 250, 164 |
| 16 | 153, 91 | 113, 145 |

So far fewer commits are held. With few clients a blind try often meets no vote on the slow shard, and the command now takes longer. The window is unchanged, and 48 machines were not run again. `SlowCutSimulationTest.cutsWaitForAMomentInWhichEveryShardIsQuick` has the first row's load.

The first probes also went out during a swap, and `FailoverTest.noCutFallsInsideASwap` failed: its shards take any mark for a cut. A real shard logs nothing for a probe, but the rule is simpler without an exception, so each probe now passes the guard that a cut does. The table is from before that.
