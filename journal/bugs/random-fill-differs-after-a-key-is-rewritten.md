# Production got other random values than the branch showed, after `lower` of a key

Found by independent model-run testing of 70dcf0bd, as what [an earlier fix](random-fill-differs-after-a-key-is-converted.md) left.

**Cause.** A random fill is a hash of the row's key, and production's rewrite has destroyed the key that the branch hashed.

**Why the values cannot be kept.** After `lower(k)`, two tables that held `A` and `a` are the same, and their branches showed different values. No merge can give both.

**A first try** only warned, since a conflict would also have stopped the rebase, which is the only way to see the values. That warning also missed conversions that round, such as `numeric` to `integer`: their key is worked out backwards, but to another value.

**Fix.** `Replay` notes each fill whose key it cannot work out exactly. That is a conflict for the diff, the request and the merge's turn, and not for a rebase. After the rebase the branch shows what production gets. A merge that is building at an upgrade goes on.

**Cost.** Such a branch needs one `branch rebase`, and a new request. It was `needs_rebase` already.

**Tests.** `RandomFillsTest`, and the script.
