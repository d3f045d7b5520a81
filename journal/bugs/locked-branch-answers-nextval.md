# A locked branch answered nextval

**Found by:** The project's own records.

**How it showed.** After `branch lock`, `nextval` gave values until the gateway's block ran out, and only then `25006`. A `setval` below the branch's own start passed too. Nothing stored changed.

**Cause.** Only a lease met the lock, and neither call needed one.

**Fix.** On a branch, a statement asks shard 0 for an empty lease before it first moves a counter. The leader answers that without logging it. One of 0.4.0 logs it, to no effect.

**Cost.** One round trip for each sequence that such a statement names. Defaults need none, since their write meets the lock.

**Test.** `BranchLockTest.aBlockThatTheGatewayHoldsDoesNotGetRoundIt`, and the script.
