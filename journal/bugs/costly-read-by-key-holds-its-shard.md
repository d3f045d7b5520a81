# A costly read by key held its shard

**Found by:** The script of [the slow index](slow-index-holds-its-shard.md), which looks its row up afterwards.

**How it showed.** `SELECT ... WHERE id = 2 AND md5(regexp_replace(body, ...)) = ...` gave `57P03` after 20 s. Its leader fell silent and lost the lead, and the gateway sent the query on to the next.

**Cause.** A read of up to 16 keys runs on the loop, often on the network's own thread, whatever its expressions cost.

**Fix.** Such a read gives up at a row's first million steps, and starts again as a scan on another thread, where a cancel reaches it.

**Test.** `GatewayLimitsTest.aCostlyReadByKeyLeavesItsShardToOthers`.
