# Sixteen updates of large rows at once killed a node

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Sixteen clients each updated their own row of 7.5 MB on a node of 1GB with 8 shards. Some got `53200`, and then the node ran out of heap.

**Cause.** Every shard's loop decoded and encoded its row before anything was charged. A write was then charged three copies, but a large log entry is also cut into fragments and joined again. And each shard read its oldest change log entry whole, twice over, every second, to learn its time.

**Fix.** Work on a row over 1 MB takes turns across the node, with other turns for scans off the loops. Updates copy unchanged fields unread. A write over 1 MB is charged five copies, so fewer fit at once and the rest get `53200`. The trimmer reads 32 bytes of an entry. A loop that waits for a turn holds up its shard's other writes for that time.

**Test.** The script. `LargeWorkTest` and `WireTest` cover the parts.

**Along the way.** Turns alone did not do: the script still killed the node, in its sixth round. The other two causes came from reading the code, and were fixed together, so it is not known which mattered more.
