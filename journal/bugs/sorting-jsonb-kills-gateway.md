# Sorting 22 MB of jsonb killed the gateway

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** `ORDER BY` over 20,000 documents of 1 KB ended a gateway of 512MB. The same documents as text were sorted.

**Cause.** A sort counted jsonb at twice its text. A tree of small objects takes some thirty times that, so the sort never spilled.

**Fix.** `Json.heapBytes` counts the nodes. Sorts, groups, distinct values and `WITH` queries all measure rows by it, so they spill or refuse sooner.

**Test.** `GatewayLimitsTest.aSortOfJsonbSpills`.
