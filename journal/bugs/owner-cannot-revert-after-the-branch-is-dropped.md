# An owner could not revert once the branch was dropped

Found by independent model-run testing of 70dcf0bd. Another user had requested the merge.

**Cause.** Only the branch knew its owner.

**Fix.** Whoever applied the merge may revert it, and from version 6 a merge also keeps the owner.

**Tests.** `RevertWindowTest.whoeverAppliedAMergeMayRevertItWithoutItsBranch`.
