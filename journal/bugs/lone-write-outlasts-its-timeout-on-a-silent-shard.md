# A lone write outlasted its timeout on a silent shard

**Found by:** Independent model-run testing of 03e44ccd, as a part of [another bug](statement-timeout-ignored-while-shard-is-silent.md).

**How it showed.** With the shard's node frozen, an `UPDATE` outside a transaction took 20 s under a `statement_timeout` of 1 s.

**Cause.** Such a write commits by itself, so the gateway heard its shard out whatever the client asked.

**Fix.** If no copy of the request can have arrived, a cancel ends it at once with `57014`. Otherwise the shard has 3 s to say whether the cancel came in time, and then the client gets `40003`.
The waits that come before the write can be cancelled too: for the shard's position after a quiet minute, and for a block of a counter. That block is now leased on a thread of its own, where one statement held a lock for it.

**Test.** `CommitProtocolTest.aCancelledLoneWriteDoesNotOutwaitASilentShard` and `aCancelledLoneWriteThatReachedNobodyIsKnownToHaveFailed`. The script also covers the counter.

**Left.** A gateway's request for a schema cannot be cancelled. It waits only while every shard is silent.
