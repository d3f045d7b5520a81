# A passing read error while applying ended the process

Found by independent model-run testing of 03e44ccd.

**How it showed.** Reads of a node's files failed for a second while it applied an entry, and it halted with all its shards.

**Cause.** After a failed batch, the replica loads its records again, from the same failing disk, and that had no handler.

**Fix.** A replica whose load fails stops applying and answering, and goes back to its last flush until a load succeeds. That needs no peer.

**Test.** `DamagedStateSimulationTest.aReadErrorThatHasPassedIsForgotten` and `StoreFoldersTest` cover what follows. Only the script reaches the failed load,
and it depends on the block cache.

**Wrong guess.** The fix for [an unreadable sector](unreadable-sector-is-never-repaired.md) took every read error as lasting. A passing one would have left a
lone replica, or three on one failing array, marked as damaged or without their stores until an operator came. So damage that no peer repairs is inspected
again, a store that a read error has stopped is also rewound, and one that was set aside and never replaced is tried again at the next start.
