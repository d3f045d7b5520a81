# A former leader told a wait that its branch does not exist

**How it showed.** One seed of 512 in `ClusterSimulationTest` (394, on `bf86e45a`). The catalog logged an error while it created a branch, and tried again. No row was wrong.

**Cause.** A branch shard's leader held an `Await` when its store failed. It left the lead, and went back to its last flush, from before the branch.
The wait then ended, and looked for the branch before it asked whether it still led.

**Fix.** It asks first, so the caller goes to the new leader.

**Test.** That seed, on that commit, fails without the fix and passes with it. No test forces the order.
