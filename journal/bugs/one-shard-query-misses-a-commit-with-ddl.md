# A query of one shard missed a commit with DDL

**Found by** independent model-run testing of 3419548c.

**How it showed.** One client saw a row of a transaction that also made a table. After that, another's query of one shard, with a subquery, gave the old value of that transaction's other row.

**Cause.** Such rows show on each shard as it swaps. Other reads wait for them while the shard is armed. A query for which the shard chooses the stamp did not, and its view passes over them.

**Fix.** `PastQueries.query` waits for them before it chooses the stamp.

**Cost.** It waits whichever rows it reads, since the statement's later reads are not known. It does so only while a switch that carries rows is armed.

**Test.** `CommitProtocolTest.aReadOfOneShardWaitsForRowsThatAnotherHasShownWithItsSwap`.
