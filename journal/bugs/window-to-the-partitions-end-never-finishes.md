# A window to the partition's end never finished

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `sum(x) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)` gave no answer in 100 s for 120,000 rows.

**Cause.** The whole frame was folded again whenever its start moved.

**Fix.** Such frames are folded in one pass from the partition's end, if the aggregate gives exactly the same result in any order.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.

Sums of floats, `string_agg` and the like still take quadratic time, as they do in PostgreSQL.
