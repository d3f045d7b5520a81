# A load over many own writes stopped every branch

Found by independent model-run testing of 70dcf0bd. After a branch had updated 200,000 rows, a `COPY` of 20,000 more held the shard's loop, and other branches got `57P03`.

**Cause.** A load seeks the next row after each new key or unique value, to learn the gap. On a branch that seek passes every row of production's that is hidden, and did so again for each value.

**Fix.** A reader says whether it seeks slowly, as a draining commit and a branch with over 64 written keys or with misfits do. The load then looks up each key and value by itself.

**Tests.** `CommittedRowsTest.aTableThatHidesManyRowsIsNotSoughtThrough`, and the script of this name.
