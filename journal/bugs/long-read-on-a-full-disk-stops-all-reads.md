# A long read on a full disk stopped all reads of its shard

**Found by:** Independent model-run testing of the fix to [queries whose node crashes](streaming-query-fails-when-its-node-crashes.md).

**How it showed.** On a lone replica whose disk another file had filled, a `SELECT` of 3 MB hung in 5 of 8 runs, and then so did every read.

**Cause.** That fix made a query of several pages log an entry, which a full store may not be able to apply.

**Fix.** A leader that is short of disk, or has no other replica, says so with the first page, and the query goes on without an instant in the log.

**Test.** The script. It has one replica, so no test reaches the rule for a short disk.

**It came back**, in no release, when [idle spells got moments](clock-ahead-within-an-outage-hides-writes.md): one was logged every 5 s, whatever the disk. A leader whose disk is too full even for deletes now keeps no moment (`FullDiskMomentTest`). Over 10 s of that are a spell without moments.
A first try refused the moment instead, and the script failed in one run of three. By reading, the catalog then began a new one each second, which raises the stamp by an entry.

**Left.** A query of several shards logs such an entry as it always has. That was not tried on a full disk. So does the moment after a write to any shard, and each of a running backup.
