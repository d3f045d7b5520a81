# A few thousand empty tables killed production, at every start

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** At about 4,000 tables of 31 columns, a node of 768MB with 4 shards ran out of heap. The DDL was in the log, so it did so at each start.

**Cause.** Each shard holds its own copies of the whole schema, two during a change, and nothing admitted a schema by its size.

**Fix.** The catalog estimates a schema's heap from its tables, indexes, checks, columns and encoded length, and refuses DDL or a merge that grows it past half of the smallest node's heap for each shard. That also covers long comments. The script now gets `54000` after 2,000 tables. [limits.md](../../docs/limits.md#a-schema) has the numbers.

**Test.** `SchemaLimitsTest.aSchemaGrowsOnlyAsFarAsTheNodesCanHoldIt`, for production, a branch and a merge.

**Along the way.** The weights were fitted to that one crash, with about half left as slack, and not measured on a heap. The limit is for one schema: it does not add up those of many branches, and a rebase is not checked.

**The weights were measured later**, once shards shared their tables: one run with 200 tables of 30 columns and an index, on 12 shards, by the live heap after a collection.
A table took 8 KB on each shard when it was made, 18 KB after one migration of all tables, and 24 KB once each had been written. The estimate gives it about 24 KB, so the limit was left as it is.
To raise it, the shards of a node would also have to share their compiled rules and what a switch keeps.
