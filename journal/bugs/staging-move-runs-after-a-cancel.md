# A queued move to staging could run after its statement was cancelled

**Found by:** Independent model-run testing of 03e44ccd, by reading the code.

**How it showed.** It never did. The move does run, and stages the earlier statements' writes, which is harmless: later statements and the commit wait for it.

**Cause.** One path did not wait. A commit could pass on its hot rows first, and the move would then take the writes that the line of the row's writers reads.

**Fix.** A transaction with a move under way does not pass on its rows early.

**Test.** `CommitPathTest.aTransactionWhoseMoveToStagingIsQueuedKeepsItsHotRow`.
