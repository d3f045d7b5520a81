# A cursor with `LIMIT ... FOR UPDATE` failed at a harmless merge

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A JDBC job fetched such a query in pages, and got `40001` when a merge added a column between two of them.

**Cause.** Each row was locked as it was fetched, with the plan of the old schema, and a statement that has sent rows cannot be planned again.

**Fix.** The query locks all its rows before it sends the first, [as it must anyway](for-update-limit-returns-a-row-twice.md) to be able to start again.

**Test.** `ProtocolTest.aPortalOutsideABlockHoldsAllItsLocksUntilSync` checks that all rows are locked after the first fetch. Only the script runs the merge.
