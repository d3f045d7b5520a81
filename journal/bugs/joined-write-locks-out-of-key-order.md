# A joined write deadlocked with a client that kept the order of the key

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `UPDATE ... FROM` held rows 2, 3, 4 and 6 while it waited for row 1, whose holder then needed row 2.

**Cause.** Each batch of 256 keys was locked shard by shard.

**Fix.** A batch waits on one shard only, and takes the others without waiting. If one is busy, it gives up the batch and waits there first. After eight such turns it goes shard by shard.

The strict order of the key would cost a round trip for almost every row, and deadlock with a plain `UPDATE`, which goes shard by shard.

**Cost.** None unless it meets a lock; then the batch is locked again.

**Test.** `RowLocksTest.aJoinedWriteThatWaitsOnOneShardHoldsNothingOnAnother`.
