# A snapshot filled any disk that was over half full

Found by independent model-run testing of 03e44ccd.

**How it showed.** A replica with 731 MB used and 568 MB free fetched a snapshot of 708 MB, filled its disk, and tried again for ever. The documented sizing is
59% full.

**Cause.** The snapshot was always copied beside the store that it replaces, with no look at the room.

**Fix.** Once the leader has offered a snapshot, the replica counts the room. If the snapshot fits only in the store's place, the store is replaced by an empty
one first. If it would not fit even then, nothing is deleted and `status` names the disk. A copy that sees the disk run short, as when several shards of a node
fetch at once, stops and counts again. The cost is that such a replica has no old state while it copies.

**Test.** `DamagedStateSimulationTest.aReplicaMakesRoomForASnapshotOrSaysThatThereIsNone` and `DiskWatchTest`. The script needs root.
