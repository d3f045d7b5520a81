# A slow edit on one branch stopped all branches

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** A branch added a column `USING ln(p)`, and production inserted 200 values near `1e-1000`. Another branch took no write for over 30 s.

**Cause.** Each logarithm took seconds, on the loop that feeds all branches: see [the tiny numeric](one-tiny-numeric-stalls-every-branch.md).

**Fix.** The same. Splitting off the power of ten and then calling the library would have left about 40 ms for each row, so the series is summed in fixed point.

**Test.** `CostlyExpressionsTest.logarithmsOfTinyNumbersEnd`, and the script of this name.

**What failed, and what is left.** An edit is a stored expression, and has no bound on its steps as a whole. One that makes thousands of calls on long values can still hold up the feed.
