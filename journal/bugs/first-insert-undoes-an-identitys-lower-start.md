# The first insert undid an identity's lower start

**Found by:** Independent model-run testing of 85347c78. It came with [a scale for each column](identity-added-again-ignores-a-lower-start.md).

**How it showed.** An unused identity with `START 1000000` was replaced by one with `START 1`. If a gateway next saw an `INSERT`, the first id was 1000032.

**Cause.** The stale plan drew before any shard could refuse it, and its lease counted as the old start's use.

**Fix.** Before a gateway first draws from a counter that does not begin at 1, it confirms the definition, with the transaction's own DDL on top. That replaces a check that branches made at every lease. Theirs lacked the own DDL, so a branch's `INSERT` ignored its transaction's `RESTART`.

**Cost.** One read of the schema for each such counter and gateway.

**Test.** `DefinitionsTest.aLowerStartHoldsForAStalePlanAndANarrowerType` and `aBranchsInsertHeedsItsTransactionsRestart`, and the script.
