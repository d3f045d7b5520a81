# One wide SELECT killed two replicas

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Thirty values of 15 MB in a select list ran the leader out of heap, and the retry did the same to the next.

**Cause.** The gateway bounded the rows that it computed, but a shard did not.

**Fix.** `CompiledPlan` checks results, and the values that sort or group a row, after each field, against 32 MB or the stored row if that is larger. A schema change may add 32 MB to a row, and past that the row is a misfit.

**Test.** `ShardLimitsTest.aQueryCannotComputeARowOfAnySize` and `TranslatorTest.aRowCannotGrowWithoutBound`.

**Along the way.** The arguments of one call, as in `concat` of many long values, and the states of many aggregates are still not added up.
