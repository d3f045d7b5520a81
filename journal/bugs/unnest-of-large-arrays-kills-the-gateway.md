# `unnest` of large arrays killed the gateway

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A `SELECT` of 1 KB with twenty `unnest` calls over 400,000 texts ended the gateway with `OutOfMemoryError`.

**Cause.** Each call made a list for every element at once, and held those and its array in no account.

**Fix.** Rows are made as they are read. The functions of arrays and of JSON count what they read from for as long as they are open, so the query gets `53200`.

**Test.** `GatewayLimitsTest.theArraysThatFunctionsReadAreCounted`.
