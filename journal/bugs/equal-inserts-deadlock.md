# Two equal `INSERT`s of several rows could deadlock

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** 4 times in 60, and never on PostgreSQL.

**Cause.** A plain insert goes to all its shards at once, so each statement could win on one shard and wait on the other.

**Fix.** It still goes to all at once, but waits for no lock. If it meets one it is undone, and goes shard by shard like other statements. Batches of a `COPY` do not, since the batches before hold their keys anyway.

**Test.** `CommitProtocolTest.anInsertThatWaitsOnOneShardHoldsNoKeyOnALaterOne`.
