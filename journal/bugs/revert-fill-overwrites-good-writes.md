# A fill for one row replaced every value written since the merge

Found by independent model-run testing of 03e44ccd. After `USING price * 100`, clients wrote 700, 9900 and 250. The revert named the row of 250 and advised a fill. With `--fill 'price = 0'`, all three became 0.

**Cause.** `KeptTable.keptValue` used either the way back or the fill, for the whole column. The way back can fail in many places, such as a cast that overflows, and expressions had no way to go on after a failure.

**Fix.** A new node, `Expr.OnError`, gives its fallback where its operand fails with a data exception (class 22). The revert tries the way back, and takes the fill only if that fails, or gives NULL to a column that was `NOT NULL`.
A condition in a `CASE` would not have done, since testing whether a value has a way back is what fails.

**Test.** `RevertTest.aFillIsOnlyForValuesThatHaveNoWayBack`, with a remainder, an overflow and a NULL.
