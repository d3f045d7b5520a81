# A prepared * over a join gave the other table's values

**Found by:** Independent model-run testing of 7986ff5f.

**How it showed.** After two views were dropped and created again, a cached join gave the left one's `id` and `amount` in the right one's columns.

**Cause.** A column that was gone gave way to the first new one of its name under the same star.

**Fix.** The new one must be in the same item of `FROM`, and both must be the only ones of that name there. Otherwise the statement gets 0A000.

**Test.** `PreparedAcrossMergesTest.aStarOverAJoinKeepsEachSidesColumns`.
