# What is left of a write's cost

## The problem

A leader's aim is 300 µs an operation at the peak, and a gateway's 150. On real machines they took 720 and 250. [Waiting for a quick disk](waiting-for-a-quick-disk.md) took a sixth off the leader, and this is what was tried for the rest, on the same two shards.

| a leader, % of its process | |
| --- | --- |
| RocksDB, with its reads from the disk | 27 |
| The log's thread: four wake-ups for each sync | 10 |
| Sockets, TLS and Netty | 21 |
| Timers and the collector | 7 |
| The shard, Raft and codecs, in which no method has 1.1% | 35 |

At one, two and three times the peak's rate a leader took about 440, 600 and 790 µs for each 912th of a second. So an operation adds 175 µs, and 265 are paid at any such rate, mostly by Raft's 250 rounds a second.

## What was tried

Single windows of 5 s on a busy machine, so differences under 10% are noise unless the two ran side by side.

| option | µs, without and with it | verdict |
| --- | --- | --- |
| A gateway looks at its sockets only every 0.5, 1 or 2 ms | 165; 161, 149, 147 | The last added 3 ms to a write |
| A leader does so every 1 or 2 ms | 450; 518, 464 | No gain |
| Every 4 ms, with a round every 8 | 450; 432 | No gain, for 8 ms |
| A round at most every 6 ms, where a trip takes over 4 | 450; 373 | The gateway fell by a tenth in that window too. Real machines have a round every 3 ms, so it would gain more there, and add about 2 ms to each write and 8 to a transfer. Latency is what fills an application's pool, and a backlog makes rounds fewer by itself |
| G1, huge pages and compact headers, side by side | 476, 457; 434, 418 | G1 [pauses](jvm-pauses-and-cold-starts.md#the-collector) |
| The network's thread alone on one core, side by side | no change | |
| That core kept from halting, by a spinner of idle priority | 345; 253, for that thread | It shows the cause: a core that has halted runs slowly for a while. No remedy, since it takes the core from a build |
| **Codecs that call the usual kinds directly, loops for ten streams, and one timer for a link's calls**, side by side | leader's network thread 375, 355, 357; 364, 351, 347. Gateway's 142, 143, 98, 102; 138, 140, 95, 100 | Kept, for 2 to 3%. They were not timed apart |

The first four are in "Try knobs for gathering and for fewer rounds", which was reverted.

## Packets

**None was removed.** A real gateway has 2.5 for each call, and a real leader 4.1 for each operation, of which Raft has one. Linux sends the half that only acknowledges after 40 ms, or once it has read two small segments with no reply between them.
The first cannot be set longer. The second is avoided only by peeking at a socket without emptying it, or by holding a link's second call until the first is answered, which we reckon at 1.2 ms a write.
