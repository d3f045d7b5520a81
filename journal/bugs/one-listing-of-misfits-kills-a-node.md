# One listing of misfits ended a node

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** `branch misfits` on 16 shards, each with 1,000 misfits of 2 KB, ran a catalog of 256MB out of heap. With 3 KB, the branch node of 512MB went first.

**Cause.** [The earlier fix](long-misfit-reasons-kill-production.md) bounded each misfit and each shard's listing, but not the sum over the shards.

**Fix.** Each shard gets its share of 8 MB. A first try asks for only 256 KB, and a longer listing [waits for room](a-few-readers-of-the-merge-history-kill-the-catalog.md). The total is still exact. Our first fix cut each listing after its shard had made all of it, which spared only the catalog.

**Tests.** `OwnUniqueValuesTest.allAreCountedHoweverManyThereAre` checks the size, and the script failed before.
