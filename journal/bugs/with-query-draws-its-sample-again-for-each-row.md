# A `WITH` query drew its sample again for each row

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A `WITH` query that picks one row by `id IN (SELECT ... ORDER BY random() LIMIT 1)` showed about 30 different rows to 50 outer rows.

**Cause.** An uncorrelated subquery counts as stable, since it runs once. So the `WITH` query was inlined. But the `IN` then became a join, which was opened for each outer row.

**Fix.** The rewrite keeps the promise that the others rely on: a subquery that draws or locks is materialized before it is joined. That also covers views and subqueries in `FROM`. Refusing the join would have made the usual job queue scan its whole table.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.
