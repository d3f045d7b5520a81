# The dump of an index on an array did not load

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** An index on `a[1]` was a syntax error.

**Cause.** Subscripts, `ARRAY` and `ANY` are calls inside, and calls were printed without parentheses.

**Fix.** Only what is written as a call stays bare.

**Test.** `DumpTest.aDumpOfUnusualTablesLoadsHereAndMeansTheSame`.
