# One tiny numeric stalled every branch

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** A branch had an index on `ln(x)`, and production stored `1e-9000`. No branch of that shard was fed for over 75 s.

**Cause.** The library splits the power of ten off a large number, but not off one below 0.01. Once that is too small for a double, Newton's method starts near zero and gains about two with each round, each an exponential of 1,000 digits.

**Fix.** `Logarithms` splits the power off and sums a series in fixed point. `ln`, `log` and `power` use it, which also ends `(1e-16383) ^ (-2147483648)` at once.

**Test.** `CostlyExpressionsTest.logarithmsOfTinyNumbersEnd`. `logarithmsHaveTheLibrarysDigits` compares 3,000 results digit for digit, since stored entries were computed with the library.

**What failed, and what is left.** The first version was used for all numbers, and that comparison failed: near one the library's last digits are not exact. It is quick there, so it still serves within 0.01 of one.
