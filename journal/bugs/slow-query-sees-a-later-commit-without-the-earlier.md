# A slow query saw a later commit without the earlier

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A query saw a payment without the order that had been committed before it through another gateway, in 11 of 12 tries.

**Cause.** A shard fenced the query's stamp only when it was first read. Until then it gave that stamp to new commits.

**Fix.** `ReadPoint.fixed` waits for the fence of every shard before the first read, also for the reads of a write. A shard that is too late makes the instant too old. It costs a statement with several reads over several shards one round trip before its first read.

The first version gave a shard that might not be needed 1 s for its fence, on every try. A steadily slow one would have failed the statement, so the next try now waits for it.
It also [failed joins during a short pause](query-begun-in-a-short-pause-ends-as-too-old.md).

Two commits through different gateways can still both fall between the arrival of one shard's fence and another's. Closing that would need writes to wait for reads, or for shards that they do not touch.

**Test.** `ReadPointTest.aShardThatIsReadLateShowsNoCommitWithoutAnotherGatewaysEarlierOne`.
