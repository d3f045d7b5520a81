# A slow query saw a later commit without the earlier

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A query saw a payment without the order that had been committed before it through another gateway, in 11 of 12 tries.

**Cause.** A shard fenced the query's stamp only when it was first read. Until then it gave that stamp to new commits.

**Fix.** `ReadPoint.fixed` waits for the fence of every shard before the first read, also for the reads of a write. A shard that is too late makes the instant too old. It costs a statement with several reads over several shards one round trip before its first read.

The first version gave a shard that might not be needed 1 s for its fence, on every try. A steadily slow one would have failed the statement, so the next try now waits for it.
It also [failed joins during a short pause](query-begun-in-a-short-pause-ends-as-too-old.md).

**Between two fences.** Two commits through different gateways could still both fall between the arrival of one shard's fence and another's. From version 6, a gateway whose stamp has risen tells the other gateways before it acknowledges a commit. A commit that begins later then carries that stamp to its shard.

A second round by the reader was reasoned through, and not built. It can only learn that both shards committed meanwhile, which under load is always so, and the next instant has the same gap.

**Cost.** The first commits after a read has raised the stamp wait for one round trip between gateways. With three gateways, and two clients reading across shards without a pause, one writer made 20 and 30% fewer commits in two runs of 30 s. Both builds ran side by side on an overloaded machine.

A commit waits at most 50 ms for another gateway, so that [left a gap](frozen-gateway-commits-out-of-order.md), which is closed now.

**Test.** `ReadPointTest.aShardThatIsReadLateShowsNoCommitWithoutAnotherGatewaysEarlierOne` and `twoGatewaysCommitsBetweenTwoShardsFencesKeepTheirOrder`.
