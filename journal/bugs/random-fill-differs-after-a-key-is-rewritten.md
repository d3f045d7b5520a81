# Production got other random values than the branch showed, after `lower` of a key

Found by independent model-run testing of 70dcf0bd, as what [an earlier fix](random-fill-differs-after-a-key-is-converted.md) left.

**Cause.** A random fill is a hash of the row's key, and production's rewrite has destroyed the key that the branch hashed.

**Why the values still differ.** After `lower(k)`, two tables that held `A` and `a` are the same, and their branches showed different values. No merge can give both. A conflict would also stop the rebase, which is the only way to see the values.

**What changed.** It stays open. The diff, the request and the approval name each such column, and say to rebase. After that the branch shows what production gets.

**Tests.** `RandomFillsTest.onlyAKeyWithNoWayBackIsToldOf`. The script shows the values.
