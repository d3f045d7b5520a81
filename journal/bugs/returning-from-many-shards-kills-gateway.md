# `RETURNING` from many shards killed the gateway

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** `DELETE ... RETURNING *` of 50 MB from each of 8 shards ran a gateway of 512MB out of memory, with all its sessions.

**Cause.** The limit of 96 MB is for each shard. The gateway kept every shard's page until the commit, and counted none.

**Fix.** Rows from shards have a room of their own, a quarter of the heap (`ResultRoom`). A write tells its shards how large an answer may be: 1 MB for all together.
A shard with more says only how much (`Reply.Withheld`). The gateway takes that room and repeats the request, which shards already answer from memory. Without room, the statement is undone and gets `53200`.
The cost is one more round trip for each shard of a large result, and a gateway of 512MB returns at most 79 MB from one write.

**Test.** `GatewayLimitsTest.aWriteThatReturnsMoreThanTheGatewayHoldsChangesNothingAndFreesItsRoom`.

**What failed, and what is left.** Counting a page when it arrives is too late: a few answers of 96 MB are fatal before they are counted. Running the statement again with a larger allowance would have given up its locks in between.
