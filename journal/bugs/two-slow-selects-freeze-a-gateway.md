# Two slow `SELECT`s froze a gateway

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** On two processors, two calls of `btrim` with 8 million characters in each argument ignored `statement_timeout`, and no other client was served.

**Cause.** `btrim` searched its set for each character. A gateway also checked for a cancel, and let other sessions run, only between rows.

**Fix.** `btrim` uses a bit set, and `strpos`, `replace` and `split_part`, which had the same product of lengths, search in linear time (`TextSearch`).
Calls, casts, comparisons, `LIKE`, regular expressions and jsonb containment count their steps (`Steps`). After each million the gateway yields and checks for a cancel. That costs an addition and a type test for each value.

**Test.** `CostlyExpressionsTest` and `GatewayLimitsTest.slowExpressionsEnd`.

**What failed, and what is left.** The test first took 73 s: a `SELECT` of constants is also computed at `Bind`, where no timer ran. It is started there too.
Planning is not interrupted, nor is one call into the library for numerics.
