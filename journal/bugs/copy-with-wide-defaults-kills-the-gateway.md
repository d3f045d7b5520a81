# A `COPY` with wide defaults killed the gateway

**Found by:** Independent model-run testing of c4cf48cc. No release had it.

**How it showed.** 8 KB of data, for a table with a default of 100 KB and a key that draws from a named sequence, ended a gateway of 512MB.

**Cause.** Such lines are read before they draw. They were measured without their defaults, and then all went into one batch.

**Fix.** The lines that were read ahead fill as many batches as they need.

**Test.** `GatewayLimitsTest.aCopyIsBatchedByTheSizeOfItsDefaults`.
