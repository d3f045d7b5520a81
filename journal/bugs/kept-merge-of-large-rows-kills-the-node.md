# After a kept merge, one update of a large row killed the node

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A merge rewrote a text of 7.5 MB. The next update of that row ran a node of 768MB out of heap.

**Cause.** The row held the column three times: the present value, the old one, and the one that the merge gave it. A commit carries the row before and after, so 45 MB were copied five times or more.

**Fix.** The third copy served only to tell whether a client has written the column. For text, bytea and jsonb it is now a fingerprint: the value up to 32 bytes, and its SHA-256 past that. Merges that were kept before have their old column, and revert as they did. Large writes are [charged in full](updates-of-large-rows-kill-node.md), and the feed makes one copy fewer.

**Test.** `ShardLimitsTest.aRowThatAMergeMadeTooLargeCanBeReadChangedAndShrunk` lost its connection to the shard before the fix. The script passes.

**Along the way.** A kept row is still twice its size. By the charge, one near 8 MB gets `53200` on a node under about 800MB until the merge is finished. The script's row only just fits.

**Still open.** The script passed once after the fix. At f5cfc131, with twelve other scripts on the machine, its eighth `UPDATE` ended the node with `OutOfMemoryError` again. That was seen once, and has not been traced.
