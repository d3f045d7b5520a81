# A shard node could hang as it started

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** `up --shards 48 --replicas 3` hung in 2 of 31 tries. All 32 carrier threads were waiting in `ClassLoader.loadClass` for one lock.

**Cause.** Shards were opened on virtual threads. One that waits while a class is loaded or initialized keeps its carrier, so the thread that they all wait for may get none.

**Fix.** `Scheduler.spawn` uses platform threads, so that feeds and builds, which also start on all shards at once, are covered. That costs a stack for each, and a thread's start for each read of a feed.

**Test.** `SystemSchedulerTest` makes more tasks than processors wait for one class.

**Along the way.** The hang itself was not seen again, before or after. A gateway's connections and the HTTP servers still use virtual threads, since there may be thousands.
