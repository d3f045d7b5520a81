# Copying a table with some large rows killed production

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A merge copied 6,000 rows, 40 of them of 7 MB, on a node of 768MB with 32 cores. It ran out of heap, and again after a restart.

**Cause.** Sixteen tasks ran at once, whatever the heap. Each has about a dozen buffers that grow to its largest row.

**Fix.** `LargeWork`: a task that is about to read a block, or make a row, of over 256 KB waits for one of a few turns, one for each 320 MB of heap, and keeps it to its end. So a table with large rows in every range is built by one thread on a small node, and by four on one of 3GB. A task that waits does not lend its priority to the one that has the turn.

**Test.** `LargeWorkTest` for the turns, and the script for the whole.

**Along the way.** Shrinking the buffers after each large row would have left the peak as it was, since all tasks can meet such a row at once. Charging each buffer as it grows could deadlock, with every task holding a part.
