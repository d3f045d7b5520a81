# `ROLLUP` with a subquery dropped the connection

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A report within one shard key, with `ROLLUP (a, b)` and a subquery that reads both, ended with `FATAL XX000`.

**Cause.** The shard ran the subquery for each row, and once for all NULLs. A subtotal has `a` and a NULL, which the answer lacked.

**Fix.** A plan with several grouping sets is not linked. Fetching the missing run by itself would have mixed two instants.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.
