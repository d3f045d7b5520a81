# A dump lost DEFAULT NULL over a domain

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** The loaded table stored the domain's default where the original stored NULL.

**Cause.** A column without a default printed none, which means the domain's when it is read.

**Fix.** The catalogs and `anabranch schema` print the NULL.

**Test.** `DumpTest.aDumpOfUnusualTablesLoadsHereAndMeansTheSame`.
