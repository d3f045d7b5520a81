# A write gets cheaper as the load rises

## The problem

On twelve shards at 729 writes/s each, a leader's machine used 0.75 to 1.3 of its two cores with nothing building, and whichever leader ran out held everybody's connections. Under two thirds of that was the node's own time.
A leader sent or got about seven packets for each operation, since every entry and every round of read barriers went to both followers at once. Replicas there are 3 ms apart, so a backlog was there for the taking.

The least is the gateway's request and answer, and one follower's round trip shared by all that came during the last: 2 + 2/4 packets at 912 a second.

## Each option by itself

`scripts/write-cost` with `--distance 3` and `mix@912`, the options switched in turn inside one cluster on four busy cores. Two windows of 3.5 s each. Packets are steady; times under 15% apart are noise.

| | leader's packets | leader, µs | followers, µs | all processes, µs | mean, ms |
| --- | --- | --- | --- | --- | --- |
| None, and a leader that syncs at once | 6.5, 6.8 | 435, 384 | 261 and 244; 204 and 206 | 1,350, 1,141 | 6.8, 6.1 |
| One message in flight, with the barriers | 3.0, 3.1 | 331, 327 | 160 and 162; 171 and 190 | 996, 1,012 | 9.4, 10.2 |
| A spare follower | 5.1, 5.0 | 423, 486 | 245 and 174; 296 and 227 | 1,205, 1,382 | 6.6, 8.1 |
| Both | 2.9, 2.7 | 242, 366 | 144 and 88; 186 and 116 | 792, 1,048 | 8.5, 10.5 |
| And reads on the thread that ends their barrier | 2.4, 2.4 | 320, 368 | 161 and 97; 193 and 126 | 919, 1,034 | 9.6, 10.1 |
| And followers that apply 256 entries at a time, not 16 | 2.5, 2.5 | 284, 319 | 156 and 104; 157 and 113 | 874, 922 | 8.9, 9.3 |

Reads in place save packets too, which we had not expected: their answers now leave with those of the same batch's writes.

## What it costs, and how that is bounded

| cost | remedy |
| --- | --- |
| One message in flight makes a third of the writes wait even at 100 a second, for batches of one | A follower has credit for 200 messages a second, and a spare for 40. Below that nothing waits. It also keeps followers 30 ms apart from doubling the latency, with no timer |
| With a spare, a commit needs the leader's disk and one particular follower | The spare is called up once either has taken longer than the spare's mean trip plus four deviations, and at least 2 ms |
| Only the follower with the longest log can be elected | There is no spare that would lead better. A follower that refuses a shorter log stands at the shortest timeout |
| A barrier that rides with entries is answered after their sync | One that has waited 10 to 20 ms is asked again by a heartbeat |
| With 64 clients that wait for their answers, batches form a convoy. On loopback, updates fell from 13,500-16,400 a second to 13,100-15,900 with half the leader idle | 16 waiting entries leave at once. That was not timed by itself |

The leader's lazy sync, from [an earlier round](fewer-steps-in-a-write.md), is gone: it needed both followers at once.

## With and without, on eight cores

Single rows on one shard of three replicas, on 8 cores of a 32-core AMD EPYC virtual machine. Three more such clusters shared its disk. The ranges cover three alternating runs, without [batches](../docs/replication.md#batches) and with their first version,
which did not yet send at 16 waiting entries. *All* includes the gateway and three catalog nodes. The mix is 72% updates, 20% reads and 8% transactions.

| for each operation | leader's packets | without | leader, µs | without | all, µs | without | mean, ms | without |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **3 ms between replicas** | | | | | | | | |
| The mix, 912 a second | 2.5-2.6 | 7.4-7.7 | 305-369 | 402-463 | 1,001-1,046 | 1,267-1,463 | 9.6-9.9 | 6.2-7.1 |
| Updates, 912 a second | 2.3-2.4 | 7.0-7.3 | 280-310 | 387-483 | 862-960 | 1,261-1,501 | 7.4-7.7 | 5.0-5.5 |
| Updates, 100 a second | 6.9-7.2 | 8.5-8.9 | 1,029-1,210 | 1,089-1,497 | 3,740-3,935 | 3,545-5,138 | 5.4-5.7 | 5.3-5.8 |
| **Loopback** | | | | | | | | |
| Updates, 750 a second | 4.3-4.7 | 7.1-7.2 | 462-624 | 441-524 | 1,293-1,479 | 1,346-1,604 | 1.7-2.1 | 1.5-1.9 |
| Reads, 750 a second | 4.4 | 6.1-6.2 | 217-247 | 315-386 | 730-806 | 916-1,052 | 0.8-0.9 | 0.9-1.1 |
| Updates, 64 clients | 0.7-0.9 | 1.1-1.3 | 80-102 | 91-125 | 193-245 | 263-315 | 5.0-6.3 | 4.7-5.6 |
| Reads, 64 clients | 1.1-1.4 | 1.4 | 31-48 | 34-42 | 82-106 | 88-106 | 1.7-2.1 | 1.6-1.9 |

The mix meets its target of 2.6 packets, and **misses** that of 750 µs in all. With the busier follower stopped for 200 ms in every second, the slowest update took 17-22 ms, against 10-14 without batches.
A killed leader held updates for 371-483 ms, against 385-470.

## The compiler's flags

Speculation [came back later](prompt-or-thrifty.md).

A shard's JVM [does not speculate and inlines little](jvm-pauses-and-cold-starts.md#the-compiler), which one earlier run had put at a fifth of a leader's time. Six runs of each, side by side on loopback, half of them with batches:

| leader's µs, median and range | as shipped | the JDK's trap limits | and its inlining |
| --- | --- | --- | --- |
| Updates, 750 a second | 499 (441-624) | 481 (384-631) | 416 (357-496) |
| Updates, saturated | 97 (80-125) | 82 (73-105) | 77 (67-91) |
| Reads, saturated | 40 (31-48) | 33 (27-44) | 32 (28-33) |

So speculation gains a sixth when saturated, and nothing that stands out at the rate that matters. Inlining gains a seventh there, but [doubles a warm-up](warming-followers.md), during which a shard has no good successor.
We had expected speculation to harm the p99 of a seed, as it once did. In two cycles each on four full cores it did not show: 23 and 18 ms against 16 and 28. But one of those had a write of 154 ms while settling, where the slowest without it took 76,
and a successor that was compiled on a rehearsal and then takes a real load has not been timed with it. Both flags are worth another look on small real machines.

A profile of a saturated leader and gateway is flat. The largest items are the gateway's write to its client (19%) and the thawing of its virtual threads (11 to 14%), and the leader's RocksDB (18 to 19%).

## Not built

| option | why not |
| --- | --- |
| A batch every 2 or 4 ms | In a prototype, 4.0 and 3.1 packets for 1.3 and 2.5 ms more, at any load and distance |
| A follower syncs on its network thread | 35 µs on a follower in that prototype, but a slow disk would stop the heartbeats of every shard on the node |
| Leases in place of barriers | An answer would depend on a clock |

## What the simulation found

Its workload had been 13 operations a second, at which nothing is ever held back, so it got a scenario with bursts. Other timing also uncovered two older faults.
Followers trimmed the log that they kept for an absent peer as soon as it answered, so a change of leader during its catching up cost a snapshot. And a replica that was blocked for a moment ignored the request to inspect its files.
