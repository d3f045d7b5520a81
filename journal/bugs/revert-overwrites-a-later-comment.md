# A revert overwrote a later comment

Reasoned by independent model-run testing of 03e44ccd. `COMMENT ON` alters no table, so it does not end the chance to revert. The revert then put back the comment from before the merge, over the newer one.

**Fix.** `RevertPlanner` takes back only those comments that still read as the merge left them.

**Test.** `RevertWindowTest.aRevertLeavesACommentThatWasWrittenSince`.
