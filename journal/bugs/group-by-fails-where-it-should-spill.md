# `GROUP BY` failed where it should spill

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Eight plain aggregates over 120,000 groups gave `53200` on an idle gateway.

**Cause.** The groups' states were taken from the gateway's memory, but not counted towards the 32 MB at which an operator spills.

**Fix.** All that an operator holds counts towards that.

**Test.** `GatewayLimitsTest.groupsOfManyAggregatesSpill`.
