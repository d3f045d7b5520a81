# `LIMIT ... FOR UPDATE` returned one row twice

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** While the query waited, B moved from key 2 to 3 and A from 1 to 2. It returned A twice, and neither returned nor locked B.

**Cause.** This plan finds keys with a plain query and locks them in turn. The shard followed a move only if nothing had the old key, because all that it knew of the query's instant was a lower bound.

**Fix.** The query and each lock share the statement's read point, and the shard reads the row as of that stamp and follows it like any candidate. The query also locks all its rows before it sends the first,
so that it can always start again unseen. It costs one more round trip to choose the instant, and a portal that fetches in parts locks up to its `LIMIT` at once.

**Test.** The schedule with `LIMIT 10 FOR UPDATE` in `TransactionsMatchPostgresTest`, and `InterleavingsMatchPostgresTest`.

**Along the way.** `ReadPointTest` took a log index from the query's answer, which no longer has one. It takes the leader's applied index after the query, which is no lower.
