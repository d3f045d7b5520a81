# The shorter cycle on twelve shards

## The problem

One copy, one build, the two fastest replicas and one budget had each been measured on one shard, where a branch machine holds one replica. At scale it
holds three, and the cycle waits for the slowest of many machines. [The last section](#the-second-run) has the layout and the second of these two runs.

## The fill-in took the build's processors

In the first run the branch took 42.6 s, the `ALTER` **114.6 s** and the merge 58.4 s. That is 216 s, settled after 269, with no write over 300 ms.
Ten of the branch leaders built in 33 to 57 s, and two in 101 and 112. On most machines the next builds began as the first ended, so their copies
had arrived during it, although they were meant to give way.

The budget left work behind what the awaited work did not use, twice over. A copy runs on network threads and in the kernel, which outrank a builder at nice 10. So on
two cores it lowered the build's use, which raised its own grant. That is our reading of the code and those times; no profile was taken.

Awaited work that runs flat out now keeps two processors, and keeps them over a gap of a second.

| Branch nodes | Leaders' builds, s | `ALTER`, s | Settled, s |
| --- | --- | --- | --- |
| Before | 33 to 112 | 114.6 | 269 |
| After | 12 to 35 | 37.0 | 262 |

The second run also had a slightly newer builder on those nodes, and its hosts were quicker: its branch took 30.1 s with no change to the copy. So not all of the gain is this change's.

## A lost heartbeat

Under the full checks, some new clusters never came up: one follower said "has no leader" for good. Idle heartbeats are gathered for 3 ms. The timer looked at a flag without
the lock, and on a busy machine it fired before the flag was set. Nothing more was sent on that link until a write came. No run with load could have shown it.

## Followers that never caught up

The fault checker ran a migration every 30 s on machines that both clusters shared. A branch shard's followers built at their floor, 31 to 62 s against the leader's 6 or 7, and fell ever further behind.
We had a replica that stalled again before it had caught up build at full priority. [That was not enough](bounded-lag.md).

## The distance to the limit

| Phase | Limit, by arithmetic | Measured | What is between |
| --- | --- | --- | --- |
| Branch | 32 s at 55 MB/s | 30 and 43 s | The link's speed, which differs from run to run |
| Alter | 12 s | 37 s | A first build costs about 1.6 µs a row against a floor of 0.78, and the slowest machine decides |
| Merge | 16 s | 55 and 58 s | The same, in what the writes and the budget leave of two cores |

The second run had 230 writes over 300 ms, and the first had none. The benchmark does not yet name the shard behind a slow write, so their cause is not known.
No machine was slowed on purpose, and the full size was not run, since twelve shards do not meet the targets yet.

## The second run

One run of the [standard cycle](../docs/benchmarks.md) with one branch, at 3,750 writes/s, of which 5% are transactions on two accounts. The machines were virtual, with 2 cores and 8 GB:
36 with one production replica, 12 with three branch replicas, and 6 with a gateway and a load generator. One of 4 cores ran the cycle. They were about 2 ms apart, their traffic
ran through tunnels that use their own cores, and their speeds differ by up to two times. Production had merged twice before.

| Phase | Seconds | Target | Write p99, ms | Against idle | Slowest, ms | Writes over 300 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Idle | 25 | | 26.0 | | 91 | 0 |
| First branch | 30.1 | 45 | **34.3** | **1.32** | **553** | **52** |
| Alter | **37.0** | 30 | 28.3 | 1.09 | 166 | 0 |
| Merge | **55.3** | 45 | **45.1** | **1.73** | **557** | **178** |
| Swap | 0.45 | | **42.0** | **1.62** | 104 | 0 |
| The 10 s after | 11 | | 24.1 | 0.93 | 104 | 0 |
| Until settled | 129 | | 25.5 | 0.98 | 126 | 0 |
| **The cycle** | **122.9** | 120 | | | | |
| Settled, from the start | 262 | 360 | | | | |

Misses are in bold. The p99 may be 1.25 times idle and 30 ms, and no write may take over 300 ms. No request failed, and all 376,101,502 rows were right.
