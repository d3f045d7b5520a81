# A write tested `random()` twice

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** `UPDATE ... WHERE random() < 0.1` changed 1% of the rows. `DELETE` and `FOR UPDATE` did the same.

**Cause.** The scan tested the condition, and the work on each row tested it again, changed or not.

**Fix.** If the condition is volatile, a candidate carries a digest of the row as found, and only a row that differs is tested again, once, under its lock.
Such a statement takes neither the path for one key nor that for hot rows, since both evaluate the condition several times. `LIMIT ... FOR UPDATE` tells the shard that its query has tested the row already.

**Test.** `TransactionsMatchPostgresTest.aConditionIsTestedOnceOnARowThatNobodyChanges`.
