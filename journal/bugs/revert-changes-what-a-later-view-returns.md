# A revert changed what a later view returns

Found by independent model-run testing of 7986ff5f. The view divided a price in cents by 100.

**Cause.** That of [the same bug in a merge](view-merges-with-a-conversion-of-its-column.md).

**Fix.** The same: the revert is refused while the view stands.

**Tests.** `RevertWindowTest.aViewKeepsItsMeaningThroughMergesAndReverts`.
