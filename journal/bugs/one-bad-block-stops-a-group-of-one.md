# One bad block stopped a whole shard that has one replica

Found by independent model-run testing of 03e44ccd.

**How it showed.** After one read of a bad block, writes to every table gave `57P03`, and `status` asked for a peer. With a flipped bit in the log, the node
refused to start though its store had every entry.

**Cause.** A read that met damage discarded the state at once, with no look for a peer. Three replicas that each met a bad block would have done the same.
Recovery could not know where a damaged log had ended.

**Fix.** Work that meets damage only reports it. The replica hands over if a sound peer can lead, and gives its state up when a snapshot is on offer, as it
already did after an inspection. Reads of that block can fail for some 200 ms more, until the lead has moved. A clean stop saves where the log ends, and a lone
replica starts if its store reaches that. After a crash it still refuses. A compaction that meets the block still interrupts a lone replica's writes.

**Test.** `DamagedFilesTest.aLoneReplicaFailsTheBranchWithTheCauseAndWorksOn`, `DamagedStateSimulationTest.damageThatWorkMeetsCostsNoStateUntilAPeerOffersOne`
and `RaftGroupTest.loneReplicaStartsOnADamagedLogOnlyIfItsStateHasEveryEntry`.
