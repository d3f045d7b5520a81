# Failovers that kept coming excused an overload for good

**Found by:** The project's own records: [a trial of failovers near capacity](../backlog-at-failover.md#runs-that-said-less).

**How it showed.** With a failover every 7 s, waits grew to 34 s, and nothing was refused.

**Cause.** A new leader refuses nothing for 10 s, so that a failover gives no error. Only a leader that was already refusing passed that on, and none lived long enough.

**Fix.** A leader also judges its backlog as if it had no excuse, and tells its followers that verdict, in the message that they already get. A backlog that stood for two seconds before an election was not caused by it.
Background work now also gives way to a backlog that is excused.

Ending the excuse at a backlog of several seconds' work was considered. It would have missed that trial, where a limited pool kept most of the queue in the client.

**Cost.** A second failover can now give `53000`, if the first one's backlog of over 256 requests had stood for two seconds without shrinking.

**Test.** `OverloadSimulationTest.failoversThatKeepComingExcuseNoOverload`, which failed before. The trial on real nodes was not repeated.

## Resent reads hid the overload

That test still failed with `-Dseed=3`. A trace of each look showed why: resent reads passed [the line for new work](../backlog-at-failover.md), so a new leader started all 700 before it answered one.
That took 2 s, by when the gateways sent them again. A look in which nothing gets done counts as a stall and not as saturation, so no leader reached a verdict. Other seeds passed narrowly.

**Fix.** A resent plain read of production now waits in that line, as a resent lone write does. It is known by its stake, so no message changed. It is still never refused.
Reads at a stamp, and those of a transaction that has written or locked on that shard, still pass the line when resent.

| Seeds 0 to 7, of 174 to 222 looks each | Before | After |
| --- | --- | --- |
| Looks in which nothing got done | 102 to 166 | 9 to 12 |
| Looks with a refusal | 0 to 42 | 108 to 137 |

**Cost.** On a busy new leader, resent reads and resent writes share one line. This was run only in the simulation, and CI's seed passes without the fix.
