# A prepared parameter lost its leading zeros

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** After a merge of `int` to `text`, a prepared `DELETE ... WHERE zip = $1` with `02134` deleted the row `2134`.

**Cause.** The text was read as the integer that had been described, and every conversion to text counted as exact.

**Fix.** A parameter that comes as text and is wanted as text is used as it was sent. That [missed other rows](prepared-boolean-misses-its-rows-as-text.md), so one with two readings is now refused.

**Test.** `PreparedAcrossMergesTest.parametersKeepTheTypesThatWereDescribed`.
