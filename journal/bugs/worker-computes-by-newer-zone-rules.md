# A worker computed by newer zone rules than its node

**Found by** independent model-run testing of 2e2105a7. [The worker](../worker.md) brought it, and no release has it.

**How it showed.** The JDK's file of time zones was replaced under a running node, as a system's package of them does. The table then grew, and a merge added a column generated from `at AT TIME ZONE 'Asia/Tokyo'`.
In all 1,000,002 rows it differed from that expression in a query. The merge's verification passed, since it compares what was computed with what was stored.

**Cause.** A node reads that file once. Its worker can start months later, and reads what is installed then.

**Fix.** The node gives its worker the versions of Anabranch, the JDK and the zones. A worker that has others says so and exits, and the node builds by itself until it is restarted.

**Test.** `ProcessWorkerTest.aProcessWithOtherTimeZonesThanItsNodeTakesNoTask`.
