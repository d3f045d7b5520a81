# A finished backfill ran again in a cluster with more shards

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** A dump of one shard was loaded into four. The progress table listed `SET amount = amount * 100` as finished, yet the same command multiplied all 400 rows again.

**Cause.** Each shard's place was looked up under a shard key that depends on the number of shards. Rows that were not found were created.

**Fix.** A run reads all rows of its statement's id, wherever they are. If they are finished, it is. If they are not and do not match this cluster's shards, its place is lost.

**Test.** `BackfillTest.itHeedsProgressThatAClusterWithOtherShardsWrote`, on rows in the form of 0.4.0.

**What failed, and what is left.** A load may give the table other ids. A finished backfill then exits 3 instead of 0, and still changes nothing.
