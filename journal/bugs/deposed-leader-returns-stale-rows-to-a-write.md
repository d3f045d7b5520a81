# A deposed leader answered a write from stale rows

**Found by:** Independent model-run testing of b66318f8, by reading.

**How it showed.** A leader and one gateway were cut off, and the others acknowledged `balance = 0`. In a transaction on that gateway, `UPDATE ... WHERE balance >= 100 RETURNING balance` then found the old 100.
After `ROLLBACK TO` a savepoint, the transaction committed what its client had derived from it.

**Cause.** A step that wrote skipped the check that its leader still leads, since its commit would fail. But its rows, its count and the absence of an error had already told the client what it read, and a write that is rolled back is never committed.

**Fix.** Every step asks a majority as it arrives, and answers only after that. A write that waits for a row asks while it waits, so a hot row is held no longer. The finder suggested asking only if the write has a condition or returns rows. A plain `INSERT` also tells that its key was free, so there is no exception.

**Cost.** A write in a transaction waits for one round trip to a follower, without a sync. Transactions of two updates lost about a quarter of their rate; [the figures](../cost-of-the-fixes-in-0.3.0.md) have the ranges.

**Test.** `CommitProtocolTest.aDeposedLeaderTellsAWriteNothingThatIsStale`, which failed before.
Two tests relied on the bug to make a step that no follower has: they cut the leader off, and then wrote. They now cut it off as it answers that write.
