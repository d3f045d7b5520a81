# A returning branch node made both peers give up their stores

Found by independent model-run testing of 70dcf0bd. After two short-lived first branches, a node came back, and all three replicas said that they needed a snapshot. Restarts did not help.

**Cause.** A replica that goes on without a deleted seed has empty trees, and noted their digests at each swap. Two such notes outvoted the replica that had the rows. A replica that had given up its store went on voting, so one comparison took one peer and the next took the other.

**Fix.** A replica notes nothing while it lacks rows, and gives no note once it has given its store up. So a majority against a store consists of replicas that still had theirs when they answered. Branch replicas keep their notes under a new file name, which leaves those of 0.4.0 unread; that release ignores the file. They also take back a store that 0.4.0 gave up, unless another has come as far: its marks are empty, and new ones hold the reason.

A folder that 0.4.0 had left so was started on this release by hand, and came back with its rows.

**Not chosen.** A damaged replica works on until a snapshot is on offer. An outvoted one would give wrong answers meanwhile, and the inspection of its files would find them sound and clear the finding.

**Tests.** `StoredBranchesTest.onlyAReplicaThatCouldLendItsRowsGivesADigest`, `StoreFoldersTest.aStoreThatTheLastReleaseGaveUpComesBackEvenOnceItWasSetAside`, and the script of this name.
