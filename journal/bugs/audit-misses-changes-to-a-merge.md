# The audit log missed changes to a merge

Found by independent model-run testing of 70dcf0bd. `--keep 0s` on a queued merge and `record-migrations` left no entry.

**Cause.** Only a change of the window after the swap was recorded.

**Fix.** Every change of its length is a `merge.keep`, and a recording is a `merge.recorded`.

**Tests.** `RevertWindowTest.whoeverAppliedAMergeMayRevertItWithoutItsBranch`.
