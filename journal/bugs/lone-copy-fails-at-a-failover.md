# A lone `COPY` got `40001` from a failover

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A `COPY` outside any block had sent 5,000 rows when the leader was killed. It failed, though a lone statement should get no error from a failover.

**Cause.** A lone statement that loses its transaction is run again, but a `COPY` cannot read its input twice.

**Fix.** The gateway writes each batch but the last to a temporary file. If a shard loses the transaction, up to its commit, it begins another and sends them all again.
A `COPY` of several batches pays for writing that file. Past 2 GB, or if the file cannot be written, it drops the file and goes on, and a crash then fails it as before.

**Test.** `LargeCommitTest.aLoneCopyStartsOverWhenACrashLosesItsTransaction`.

**Along the way.** Having the shard save the transaction after each batch was rejected on paper: each copy holds all its rows so far, which is gigabytes of log for wide rows on many shards.
The first test passed without the fix. Its rows were so short that the crash probably came in the first batch, which the gateway could always send again.
