# REPEATABLE READ drew from before a RESTART

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After `RESTART 5000`, a transaction with an older snapshot drew 2.

**Cause.** Blocks were kept by definition, and the snapshot's schema had the old one.

**Fix.** At that level a statement looks up a sequence's newest definition, once. A gateway also keeps the block of only one definition, so a definition that comes back finds none.

**Test.** `OneInstantTest.neitherASnapshotNorAnEarlierDefinitionTakesASequenceBack`.
