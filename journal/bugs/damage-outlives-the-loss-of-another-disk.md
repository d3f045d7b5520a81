# A damaged replica stayed damaged while its group refilled a lost disk

Found by `DamagedFilesTest` on an overloaded machine.

**How it showed.** The leader had a bad block, and a follower came back empty. The follower was filled, but the leader was never repaired.

**Cause.** The first guess was the longer log for absent peers, which could have made the snapshot needless. The nodes' logs showed otherwise: the damaged leader handed over for slowness 2 s before the snapshot was fetched.
Only a lender's files were ever read, so whether the damage was found depended on who led. The group then looked whole, with two sound copies.

**Fix.** A voter that was filled from nothing tells the peers that did not lend, and they inspect their files. They do so after the install, so the refill never waits for them. A learner tells nobody, since no disk was lost.
The message is sent once, and there is still no periodic reading of all files.

**Test.** `DamagedStateSimulationTest.aLostDiskUncoversDamageInTheReplicaThatLentNothing`.
