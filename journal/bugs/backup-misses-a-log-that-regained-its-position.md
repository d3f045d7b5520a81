# A backup could miss that a shard had been put back

Found by a model's reading of the new backup code, before any release. A shard that is put back from an older disk gives its positions again. If its log grew back to exactly the saved position,
or passed it before the backup had saved any of that shard's log, the backup saw no gap. A restore would then have held the lost writes in place of the new ones.

**Cause.** A moment named only positions. Checksums were compared only between two entries that had both been saved.

**Fix.** A moment carries each log's checksum beside its position. A run starts from those, and after each round what is saved must equal the moment in both. That one comparison replaces the test for a log that has become shorter.

**That fix was not enough.** It compared only the newest of the waiting moments. If a shard was put back while the store was down, to a point after all that was saved, the moments from before still waited, and were then offered without the lost writes.
Now the sender checks that the log leads through the end of every waiting moment. A moment had the same hole by itself, since only its seal took a checksum: one that was begun before a shard was put back could be sealed afterwards.
The seal now checks that the log goes on from the one that the first round saw, and otherwise the moment is given up.

**Tests.** `RunTest`, for the equal position. `ArchiverTest` and `MomentTest` put real shards back.
