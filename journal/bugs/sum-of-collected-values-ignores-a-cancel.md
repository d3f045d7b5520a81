# A sum of collected values ignored a cancel

**Found by:** The project's own records, which left the gateway's own functions out of the test of long arguments.

**How it showed.** `sum(v ORDER BY i)` and `sum(DISTINCT v)` over 200,000 numbers, the first of them `-1e-16383`, still ran 10 s after their timeout.

**Cause.** Both collect their values and add them up at the end, with no look at the cancel. Each later number is first scaled to 16,383 places.

**Fix.** Both loops look at it for each value.

**Test.** `LongGatewayArgumentsTest.anAggregateHeedsACancelWhileItAddsUpWhatItHasCollected`.
