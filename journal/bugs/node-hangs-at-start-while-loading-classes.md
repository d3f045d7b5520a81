# A shard node could hang as it started

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** `up --shards 48 --replicas 3` hung in 2 of 31 tries. All 32 carrier threads were waiting in `ClassLoader.loadClass` for one lock.

**Cause.** Shards were opened on virtual threads. One that waits while a class is loaded or initialized keeps its carrier, so the thread that they all wait for may get none.

**Fix.** `Scheduler.spawn` uses platform threads, so that feeds and builds, which also start on all shards at once, are covered. That costs a stack for each, and a thread's start for each read of a feed.

**Test.** `SystemSchedulerTest` makes more tasks than processors wait for one class.

**Along the way.** The hang itself was not seen again, before or after. A gateway's connections and the HTTP servers still use virtual threads, since there may be thousands.

**The gateway.** It loads its own classes ahead, but not those of the JDK or of libraries, so the same wait was open to it. It was not seen on a real gateway. `Carriers` now doubles the carriers while virtual threads are queued and no carrier uses the processor.
`CarriersTest` failed with two earlier versions. The first only raised the pool's size, but the pool starts no carrier for a task that joins a queue which is neither empty nor full.
The second asked whether a probe could start, and the probe overtook the threads that were waiting.
