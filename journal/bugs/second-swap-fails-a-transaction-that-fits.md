# A swap during a translation failed the transaction

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A transaction of 200,000 rows got `40001` when a second merge swapped while its `COMMIT` was translating them for the first.

**Cause.** A translation could not be restarted, so the swap doomed the transaction.

**Fix.** The translation starts over, and knows for each staged piece and each write in memory how many of the swaps it has passed. Swaps that come faster than the translation ends keep it starting over, which costs time only.

**Test.** `LongWorkAcrossSwapsTest.aSwapDuringATranslationConvertsEachRowOnce`, whose two conversions give another value if either is skipped or repeated.

**Along the way.** Throwing away the half-made rows and starting from the originals is not possible: a staged version replaces the one of the same step.
