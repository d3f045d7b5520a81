# A bad block in a shard's own records stopped its node at every start

Found by independent model-run testing of 03e44ccd.

**How it showed.** After one flipped bit the node exited at each start, with its sound replicas of other shards.

**Cause.** Damage was handled only while the store opened. Most records are read just after that.

**Fix.** Damage in that first load sets the store aside too. When the same load fails in a running replica, it stops answering and is repaired as for [a read error](read-error-while-applying-kills-the-node.md). Three
more reads ended the process, and no longer do: that of the store's durable index, an unreadable log segment at start, and a damaged `catalog.state`, which is
set aside.

**Test.** The script, which the checks run. `SegmentsTest.aSegmentThatTheDiskCannotReadCountsAsDamaged` and `CatalogReplicaTest` cover two of the others. The
failed load in a running replica and the durable index have no test.
