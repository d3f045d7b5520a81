# Copies taken during a swap showed two schemas

Found by reading, and then reproduced.

**How it showed.** Shard 1 was put back from just after its swap, and shard 0 from before its decision. Neither refused, and reads by key gave each shard's own schema.
The catalog asked shard 0, which decided ABORT, and `status` then called the catalog older than production.

**Cause.** A swap was the one thing that a shard logged on another's word [without a mark](../one-history.md). The catalog passed the marks round afterwards.

**Fix.** A comparison also names each database's last committed switch.

| The other shard | It |
| --- | --- |
| Has swapped | Goes on |
| Has voted | Swaps, since its vote promised that it can. Nothing is lost |
| Is from before its vote, or has aborted since | Refuses, and says why |

In a sound cluster every shard has voted before anything commits, so none refuses. Shard 0 decides nothing in the 5 s for which it waits for the others.
If it aborts after that, the catalog still records the swap that another shard reports, so the blame falls on shard 0.

We first meant to send marks with the decision. But a shard also swaps when a gateway shows it a newer schema, which has no mark, and marks could only have refused where a vote allows a repair.

**Tests.** `OneHistoryTest.aDecidingShardThatHadOnlyVotedFollowsTheOthersSwap` and `aShardFromBeforeItsVoteRefuses`.
