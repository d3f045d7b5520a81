# The missing replica came back after an override, and erased all that was written since

Found by independent model-run testing of 03e44ccd.

**How it showed.** After `--accept-data-loss`, 100 rows were acknowledged. The missing replica returned, won an election, and the rows were gone.

**Cause.** The override only opened the gate. The new leader counted its term on from what it knew, so it reused a term, and the old log looked newer.

**Fix.** An override skips to a term that nobody has used: at least 2^20 higher, no lower than the time of day in microseconds, plus a random amount. A fixed
jump was the first idea. It fails when a second override is made from a disk older than the first, since both land in the same range. With a wrong clock, only
that double case is left open. Because the jump unseats a live leader, an override takes effect only after a second without one, so an option that was left in a
service file does nothing to a healthy group. Terms after an override have 16 digits. In the catalog, a snapshot with a lower index than the state was installed
in memory and not on disk; it is always written.

**Test.** `TwoHistoriesSimulationTest.aReplicaThatReturnsAfterAnOverrideGivesWay`, and `CatalogReplicaTest.aSnapshotWithALowerIndexReplacesTheStateOnDiskToo`.
The simulation had never played an override.
