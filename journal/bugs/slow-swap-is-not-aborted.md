# A slow swap was not aborted

Found by reading 3419548c against the promise that a swap which cannot finish in 300 ms is aborted and retried.

## How it showed

Each sync of production's logs took 400 ms for 10 s, and a merge swapped in that time. Writes that had taken up to 0.9 s took 1.5 to 1.6 s.

## Cause

Three limits existed. A write that does not fit waits 170 ms for the decision, the catalog waits 2 s for the votes, and an armed shard waits 2 s for the decision.
None looked at the step that holds all writes: the swap's own entry, which comes after the decision and cannot be aborted.

## Fix

A shard times its vote, which is an entry of the same log a moment earlier. If that took over 300 ms and a commit met the attempt, it asks for ABORT in the usual way, and answers the catalog only after the decision.

A limit of 130 ms, which is what a write that does not fit has left, would refuse swaps that hold other writes well within the promise.
Aborting without writes would keep a slow cluster from ever changing its schema, and protect nobody.

| Slowest write, ms; alternating runs | Before the swap is asked for | After |
| --- | --- | --- |
| `3419548c` | 875, 868, 869 | 1,497, 1,587, 1,524 |
| Now | 866, 871, 883 | 1,180, 1,173, 781 |

Our first runs slowed every sync, and showed no gain: each replica saves its landmarks every 10 s, which then cost writes one or two more syncs. The waits of 1.2 s that are left came at that moment too, where we timed them.

## What it costs, and what is left

While a production shard has writes and every entry takes over 300 ms, no merge, revert or DDL of production swaps. After 10 minutes it ends with the error that names the shard.

The vote is only a forecast. A log that turns slow after it still holds writes for the swap's entry, and the vote does not weigh [the swap's own work](merge-of-thousands-of-tables-holds-writes.md).

## Test

`SlowVoteSimulationTest` fails without the fix. It also checks that a slow swap without writes goes ahead, and that the retry succeeds.
