# Falling off the log in the first copy stopped every branch

Found by independent model-run testing of 70dcf0bd. A branch node was down for longer than the log lasted, while one table was still to come. Every branch gave `57P03` until the new copy was whole, and one that needed a rebase went on giving it.

**Cause.** Beginning a seed counted the old mirror as lost if it lacked any table.

**Fix.** The [loss by table](restart-after-a-late-table-is-dropped-loses-the-mirror.md). The leader says in `BeginSeed` whether the version allows it.

**Tests.** The odd seeds of `ArrivingTablesSimulationTest.tablesThatHaveArrivedOutlastACopyThatIsGivenUp`, and the script of this name.
