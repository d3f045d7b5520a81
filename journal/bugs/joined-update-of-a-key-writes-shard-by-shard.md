# A joined update of a key wrote shard by shard

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `SET place = place - gap FROM ...` gave a false 23505.

**Cause.** Rows were sorted by shard first, so one moved to a key that a later shard had yet to give up.

**Fix.** An update that may change keys goes in their order.

**Test.** `RowLocksTest.aJoinedUpdateChangesKeysInTheirOrder`.
