# A replica that stood at a swap waited for the whole copy

Independent model-run testing of 70dcf0bd saw it once. A branch had indexed its largest table, its leader was killed, and the shard took no connection until every table had come.

**Cause.** Statements and the feed ask for the tables that they need. A replica that stalled at a branch's swap did not, so they came by size.

**Fix.** `ArrivingDatabase` asks for a switch's tables whenever its trees are looked up.

**Test.** `ArrivingTablesSimulationTest.aReplicaThatStallsAtASwapGetsThatTableFirst`.
