# `FOR UPDATE` in a subquery locked every row

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** `SELECT id FROM (SELECT ... FOR UPDATE SKIP LOCKED) free LIMIT 1` returned one job and locked all ten, so other workers saw an empty queue. So did `WITH`, parentheses, `EXISTS` and an outer `WHERE`.

**Cause.** Rows were locked in turn only if the same level had a `LIMIT`. Otherwise the shards locked all their matches at once, and no outer condition reached them.

**Fix.** Under any outer `LIMIT` or `EXISTS` the rows are locked as they are read, which costs a round trip each. The `WHERE` directly around a subquery in `FROM` is added to its filter, except for parts that
hold a subquery, are volatile or need the gateway. PostgreSQL also passes down a condition from further out, and one with a subquery, so there it may lock fewer rows.

**Test.** Three schedules in `TransactionsMatchPostgresTest` that count what `SKIP LOCKED` finds afterwards.
