# A follower whose disk hung was shown as up

Found by independent model-run testing of 03e44ccd.

**How it showed.** After 30 s with nothing synced it had no `problem`, so `restart` took its peer, and writes waited 5 to 11 s.

**Cause.** It was within 10,000 entries of its leader, and no write had failed.

**Fix.** The same as for [a leader](hung-disk-on-branch-leader-stops-branch-create.md).

**Test.** `FullDiskSimulationTest.aReplicaWhoseDiskHangsSaysSoAndDoesNotLead`.
