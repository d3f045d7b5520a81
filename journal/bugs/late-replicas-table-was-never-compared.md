# A replica that built late was not compared, if its peers had restarted

Found in the project's own records.

**How it showed.** A merge swaps with two replicas. The third compares its tables with what the others noted at the swap, whenever it gets there. If they had restarted meanwhile, a
table that differed was put to use.

**Cause.** The notes were only in memory.

**Fix.** Each replica also keeps them in the file `digests`, written off the loop. It is not synced, since a lost note only leaves one comparison out.

**Test.** `LateReplicaTest.aLateReplicaThatBuiltOtherRowsIsFetchedAnew`, with a restart of both peers.

**Left open.** A peer that has installed a snapshot since has no note, and the late replica asks for only a minute.
