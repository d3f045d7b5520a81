# Branches that were lost with their cluster were reported as live

Found by independent model-run testing of 03e44ccd.

**How it showed.** After the branch cluster started with empty disks, `branch list` gave lag 0 and no problem, `merge apply` failed, and `branch pause` never
returned.

**Cause.** A shard that had no report on a branch added zeros to the sums. Its `3D000` was taken for a failure of the merge's review, and by the pause for
something to try again.

**Fix.** A started branch that a shard lacks has the problem that it is lost, and no lag in the list. A pause fails with that. An approved merge goes on with
the review that it has.

**Test.** `RestoreTest.aBranchThatItsShardsHaveLostIsReportedAndCanStillBeMerged`.
