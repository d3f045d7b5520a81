# A recursion ran on past its limit

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A `WITH RECURSIVE` that only an outer `LIMIT` ends overflowed under a join, and never ended under a running sum.

**Cause.** A join read a batch ahead, and raised its errors at once. A window read its whole partition first.

**Fix.** A batch keeps the error of a value until its earlier rows are used. A window reads only as far as its functions look.

**Test.** `evaluation.sql`.
