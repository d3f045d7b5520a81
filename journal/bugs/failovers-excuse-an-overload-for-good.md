# Failovers that kept coming excused an overload for good

**Found by:** The project's own records: [a trial of failovers near capacity](../backlog-at-failover.md#runs-that-said-less).

**How it showed.** With a failover every 7 s, waits grew to 34 s, and nothing was refused.

**Cause.** A new leader refuses nothing for 10 s, so that a failover gives no error. Only a leader that was already refusing passed that on, and none lived long enough.

**Fix.** A leader also judges its backlog as if it had no excuse, and tells its followers that verdict, in the message that they already get. A backlog that stood for two seconds before an election was not caused by it.
Background work now also gives way to a backlog that is excused.

Ending the excuse at a backlog of several seconds' work was considered. It would have missed that trial, where a limited pool kept most of the queue in the client.

**Cost.** A second failover can now give `53000`, if the first one's backlog of over 256 requests had stood for two seconds without shrinking.

**Test.** `OverloadSimulationTest.failoversThatKeepComingExcuseNoOverload`, which failed before. The trial on real nodes was not repeated.
