# A `LIMIT` from the outer row lost rows

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Within one shard key, a subquery with `OFFSET j.done` or a random offset gave too few rows, or NULL.

**Cause.** Such a query goes to its shard as one request, with each read's limit. The limit was computed before any row was read, when the outer row's values were NULL. A random one was drawn a second time to cut the answer.

**Fix.** Reads are linked only if every page is a stable expression of the client's parameters. Others go one by one.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.

The cost is a round trip for each outer row of such a query.
