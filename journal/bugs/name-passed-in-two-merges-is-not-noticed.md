# A name that passed to another column in two merges went unnoticed

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A transaction read `amount` in dollars. One merge dropped it, the next renamed `cents` to `amount`, and the transaction then stored 6 in place of 500.

**Cause.** Each swap was compared only with the schema just before it, and neither passed a name by itself.

**Fix.** Shards keep the last 1,024 names that tables and columns gave up, with the version. When another takes one, the table counts as rewritten at that earlier version, so only transactions that can have known the former owner fail.
It is a new kind of meta key in the shard's store, and older folders start with none.

**Test.** The two cases of names in `LongWorkAcrossSwapsTest`, for a column and for a table.
