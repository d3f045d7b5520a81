# A dump with quoted names lost its indexes

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Every `USING "btree"` was refused as an unsupported method.

**Cause.** The parser took only the bare word.

**Fix.** It reads a name.

**Test.** `DumpTest.aDumpOfUnusualTablesLoadsHereAndMeansTheSame`.
