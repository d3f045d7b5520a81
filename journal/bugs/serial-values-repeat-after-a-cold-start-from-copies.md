# Serial values still came again after a cold start from copies

**Found by** independent model-run testing of [the first fix](serial-values-repeat-after-one-shards-loss.md).

**How it showed.** All replicas of shard 0 were put back, and every node started while clients retried their inserts. 10 and 329 ids were given twice.

**Cause.** With no override, a new leader waited 200 ms for the other shards' copies, so that a failover would stay brief. At a cold start they are elected later than that.

**Fix.** The term tells the two apart. An ordinary election loses nothing, so it does not wait at all. After a cold start leases wait for up to 15 s.

**Cost.** After a cold start with a shard missing, inserts that need a new block of values wait that long.

**Test.** `CountersTest.afterAColdStartALeaseWaitsForAShardThatIsLate`, and the script.
