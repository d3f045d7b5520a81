# A backup could miss that a shard had been put back

Found by a model's reading of the new backup code, before any release. It was not reproduced on a cluster. A shard that is put back from an older disk gives its positions again. If its log grew back to exactly the saved position,
or passed it before the backup had saved any of that shard's log, the backup saw no gap. A restore would then have held the lost writes in place of the new ones.

**Cause.** A moment named only positions. Checksums were compared only between two entries that had both been saved.

**Fix.** A moment carries each log's checksum beside its position. A run starts from those, and after each round what is saved must equal the moment in both. That one comparison replaces the test for a log that has become shorter.

**What stays.** Only the newest of the waiting moments is compared. If a shard is put back while the store is down, to a point after all that was saved, the moments from before that still wait. They may then be offered without the writes that the shard lost.

**Test.** `RunTest`, for the equal position.
