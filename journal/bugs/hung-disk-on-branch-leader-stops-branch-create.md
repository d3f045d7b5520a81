# A leader whose disk hung kept the lead

Found by independent model-run testing of 03e44ccd.

**How it showed.** With the syncs of a branch shard's leader hung, `branch create` was still seeding after 60 s, and `status` showed all up.

**Cause.** A replica knew of a write that failed, and not of one that never returned. Its followers' disks were enough to commit.

**Fix.** A replica whose log has waited 5 s for the disk says so in `status`, hands over to a sound peer, and stands late. It still counts toward its leader's
majority, so disks that are all slow unseat nobody. A disk that hangs is noticed only once there is something to log.

**Test.** `FullDiskSimulationTest.aReplicaWhoseDiskHangsSaysSoAndDoesNotLead`.

**What failed.** The first version timed only the batch being written, and failed that test. A leader's entries that are in no hurry wait for a timer on the
disk's own loop, and never became such a batch.
