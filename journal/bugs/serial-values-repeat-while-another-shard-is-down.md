# Serial values repeated while another shard was down

**Found by:** the project's own records, and shown by independent model-run testing of 70dcf0bd.

**How it showed.** Shard 0 started on an older copy of its folder, and the other shard 25 s later. Two rows each got the ids 1 and 2.

**Cause.** After a cold start, leases waited for the other shards' copies of the counters for 15 s, and then went on without them.

**Fix.** They wait until every shard has answered once, also under later leaders. The shard says which one is missing, and the gateway gives that error after its usual 20 s.

Nothing on shard 0 can tell an older copy from its own folder, and no skip of values is sure to be large enough. So the old availability could not be kept.

A first version let a request wait 10 s on the shard. The router gave up on the try before the answer came, and reported shard 0 as silent.

The catalog reads counters too, and took that error for a fault of its own, which could fail a merge request. It now waits as for any silent shard (`Shards.counter`). That was found by reading.

Hearing only some of the other shards would not do. The silent one may be the only one that was not put back with shard 0, and its rows then hold the values.

**Cost.** After a cold start of shard 0, nothing draws from a counter while any shard is down. With one replica, each restart of its node is a cold start.

**Test.** `CountersTest.afterAColdStartNoLeaderLeasesUntilEveryShardHasAnsweredOnce`. It replaces `aShardThatStaysDownIsWaitedForOnlyOnce`, which required the lease that is now refused, and keeps its check that later leaders do not wait again.
