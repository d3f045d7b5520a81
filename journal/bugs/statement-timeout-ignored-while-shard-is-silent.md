# A timeout or a cancel did nothing while a shard was silent

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** With the shard's node frozen, a `statement_timeout` of 1 s and a cancel both took 20 s, and gave `57P03`.

**Cause.** A cancel only set a flag and told the same silent shard. Nothing woke the waiting connection.

**Fix.** A cancel ends the wait for any query, read point or statement in a transaction. Undoing the statement may add a second or two.
It does not end the wait for a commit, since the outcome would be unknown. Lone writes [came later](lone-write-outlasts-its-timeout-on-a-silent-shard.md).

**Test.** `CommitProtocolTest.aCancelEndsTheWaitForAShardThatDoesNotAnswer`.
