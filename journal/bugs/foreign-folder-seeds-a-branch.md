# A replica on another cluster's folder seeded a branch

Found by independent model-run testing of the fix for folders of other clusters.

**How it showed.** A follower on its namesake's folder was kept out of its group, and still lent its files as a seed. With production's leader paused meanwhile, the branch held
the other cluster's rows.

**Cause.** A lender checked only that its position was high enough. Positions mean nothing between histories.

**Fix.** A replica lends only while it leads or follows. The same goes for the other things that a replica is asked outside Raft: how far its builds are, and their digests. A
stranger's trees could have counted towards a swap's majority.

**Test.** `GreedyBranchNodeTest.aReplicaThatItsGroupKeepsOutLendsNothing`, and the script.
