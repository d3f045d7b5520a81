# A write by a list of keys took no snapshot

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** `WHERE invoice = 1 AND line IN (1, 2, 3)` waited for line 2, while one `INSERT` committed lines 1 and 3. It took 2 and 3.

**Cause.** Whole keys served as candidates without a scan, so each row was first read when its turn came.

**Fix.** Only a single key skips the snapshot. Up to 16 keys are read on the loop, by the code that queries use, and more in the background. Each key is now read twice.

**Test.** The schedule with `id IN (0, 2, 3)` in `TransactionsMatchPostgresTest`, and `InterleavingsMatchPostgresTest`.
