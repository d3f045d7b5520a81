# A revert gave two rows one UUID, and dropped a write that compared equal

Found by independent model-run testing of 03e44ccd. Both reverts exited 0.

**One UUID twice.** A dropped column had `DEFAULT gen_random_uuid()`. Key 5 was inserted, changed to 6, and inserted again. Both rows came back with the same UUID.
The hidden column's default was seeded by the row's key, as a fill must be, so that every replica computes the same. But an inserted row is computed once, by the leader, and logged whole.
`HiddenFields` draws the value afresh. The stored default is unchanged, so this also holds for a merge that 0.2.0 made.

**A lost write.** A merge gave two columns `'30 days'`, and a client wrote `'1 month'`. The revert took both for untouched, because it tested with `IS NOT DISTINCT FROM`. So it would for 1.0 and 1.00, or 0 and -0.
It compares the stored bytes (`anabranch_identical`). The test of a value that is worked out backwards still uses equality, or 250.0 would have no way back where 250.00 has.

**Cost.** Production keeps current the trees that a revert needs, and finds them by their definitions. Those of a merge that 0.2.0 made have the old test, so its revert builds them again (reasoned, not timed).

**Tests.** `RevertTest`: `rowsThatFollowEachOtherUnderOneKeyGetTheirOwnRandomDefaults`, `aWriteThatOnlyComparesEqualIsStillAWrite`.
