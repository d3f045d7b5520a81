# The rows that a build caught up with were not read from the disk

Found in the project's own records, by reading.

**Cause.** Catching up compares its entries with the store while they are in the write buffer. A disk that then garbled their file was noticed only after the swap. With one replica nothing mends that.

**Fix.** The check of a lone replica's files before the swap flushes the store first. So the buffer is compared with what was computed, and the file with the checksums that were made from the buffer. With peers, damage is mended from them, as before.

**Cost.** One more flush for each shard, in a merge on one replica. A small table that has no file yet is left in the buffer, as any recent write is.

**Test.** `StoreTest.theCheckReadsRowsThatCameAfterTheBuildFromTheDisk`.
