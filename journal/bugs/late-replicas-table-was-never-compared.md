# A replica that built late was not compared, if its peers had restarted

Found in the project's own records.

**How it showed.** A merge swaps with two replicas. The third compares its tables with what the others noted at the swap, whenever it gets there. If they had restarted meanwhile, a
table that differed was put to use.

**Cause.** The notes were only in memory.

**Fix.** Each replica also keeps them in the file `digests`, written off the loop. It is not synced, since a lost note only leaves one comparison out.

**Test.** `LateReplicaTest.aLateReplicaThatBuiltOtherRowsIsFetchedAnew`, with a restart of both peers.

**Later.** A peer that had installed a snapshot since had no note, and the late replica asked for only a minute. From version 6 the leader logs the digest that a majority has, so the late replica needs no peer: `aLateReplicaIsJudgedByTheLogIfItsPeersHaveNoNotes`. That costs one entry for each swap. If the lead changes in the moment after a swap, only the questions remain.

The rows that catching up writes have [a story of their own](caught-up-rows-were-not-read-from-the-disk.md).
