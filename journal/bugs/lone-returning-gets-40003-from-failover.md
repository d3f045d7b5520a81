# A lone write with a large `RETURNING` got `40003` from a failover

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** The leader crashed between the commit and the answer of an `UPDATE ... RETURNING` of 2 MB. The write applied, and its rows were lost.

**Cause.** A statement that commits by itself logs its result for the next leader, but logged an error in place of one over 1 MB.

**Fix.** Such a statement is undone as soon as its result passes 1 MB, and the gateway runs it in a transaction, so it has the rows before the commit. That repeats up to 1 MB of work, and adds two round trips.

**Test.** `CommitProtocolTest.aLargeResultIsWithTheGatewayBeforeItsStatementCommits`.
