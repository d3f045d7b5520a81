# `merge apply` was refused beside an automatic rebase

From the project's own records. When production rewrites a table, a branch with no edits to it is rebased unasked. `merge apply` of that branch waited three times for 4 s, and was then refused with "is being changed". No test covered the wait.

**Cause.** The command itself had to outwait the rebase, since a merge must not plan from a branch whose schema is about to change.

**Fix.** The command queues the merge at once, and the merge's driver waits for the rebase as it waits for held tables (`MergeDriver.isBeingRebased`). The three tries are gone.
If the branch cluster goes down in that rebase, the merge stays `queued` until it is back, and can be cancelled.

**Test.** `MergeTest.aMergeQueuesBehindAnAutomaticRebaseOfItsBranch`.
