# `string_agg(DISTINCT ...)` ignored its order

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `string_agg(DISTINCT year, ',' ORDER BY year DESC)` gave, and stored, the years in rising order.

**Cause.** The rows were sorted and made distinct, and then fed to the aggregate's own accumulator. For `DISTINCT` that is a sorted set, which ordered them again.

**Fix.** They go to the accumulator of the same aggregate without `DISTINCT`.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.
