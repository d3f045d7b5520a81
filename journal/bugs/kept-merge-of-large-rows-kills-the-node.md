# After a kept merge, one update of a large row killed the node

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A merge rewrote a text of 7.5 MB. The next update of that row ran a node of 768MB out of heap.

**Cause.** The row held the column three times: the present value, the old one, and the one that the merge gave it. A commit carries the row before and after, so 45 MB were copied five times or more.

**Fix.** The third copy served only to tell whether a client has written the column. For text, bytea and jsonb it is now a fingerprint: the value up to 32 bytes, and its SHA-256 past that. Merges that were kept before have their old column, and revert as they did. Large writes are [charged in full](updates-of-large-rows-kill-node.md), and the feed makes one copy fewer.

**Test.** `ShardLimitsTest.aRowThatAMergeMadeTooLargeCanBeReadChangedAndShrunk` lost its connection to the shard before the fix. The script passes.

**Along the way.** A kept row is still twice its size. By the charge, one near 8 MB gets `53200` on a node under about 800MB until the merge is finished. The script's row only just fits.

**It showed again**, once on a busy machine, and then in both runs on two cores. A heap dump had 229 MB live for one update of a row of 14 MB.
Such a write is staged, and that path had copies that nobody had counted: the piece was packed into a buffer that was a few bytes too short, grew by half and was copied;
the leader joined the fragments of a command that it still held whole; and the write batch doubled for one small record after the piece, and was copied again.
Meanwhile the feed read the previous entry three times over. With many cores the collector and the feed had finished before the peak.

**Second fix.** The piece is packed at its exact size, the leader reuses its command, a large piece goes to RocksDB off the heap, and the feed cuts its slice from the entry itself.
Applying a command of over 4 MB, draining a large row and reading one for the feed now take the node's turn for large rows, so their copies do not add up across shards.
`ScratchTest` holds the batch to no copy, and `LogRunTest` the slices.
