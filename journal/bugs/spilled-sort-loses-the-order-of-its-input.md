# A sort that spilled lost the order of its input

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `DISTINCT ON (page)` over a subquery that was sorted by version gave older versions for some pages, but only once the sort spilled.

**Cause.** The sort is stable in memory. The merge of its runs broke ties as its heap happened to.

**Fix.** The merge prefers the earlier run.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.
