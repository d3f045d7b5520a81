# A large transaction failed at a swap, for a duplicate that it never had

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** It deleted 20,000 rows and inserted them under lower ids with the same unique values. After a merge added a column, its `COMMIT` gave `40001`.

**Cause.** The replay in key order let the new row take a value before the old one had given it up.

**Fix.** The same as for [the duplicates that were committed](large-transaction-commits-duplicates-after-merge.md).

**Test.** `LongWorkAcrossSwapsTest.uniqueValuesMayPassToRowsWithLowerKeys`.

**Along the way.** The first test passed without the fix: the rows that took the old values were the last, and so still in memory, where the order is kept.
