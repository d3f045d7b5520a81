# A merged maximum stopped production's inserts

Found by independent model-run testing of 70dcf0bd. Production was at 2,000, and the merge set `MAXVALUE 1000`.

**Cause.** Only the branch's statement compared the two.

**Fix.** `CounterRoom` compares them at the request, and before each attempt to swap a merge or a revert, then also for serial columns whose type narrows. A counter that passes the maximum between that look and the swap was about to end anyway.

**Tests.** `RevertWindowTest.neitherAMergeNorARevertEndsACounterBelowItsValues`.
