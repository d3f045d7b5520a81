# A gateway's compiler gives way

## The problem

At the peak on 48 shards, most writes over 300 ms came through a few gateways, and had queued for a connection. Their machines' samples show two causes.

- **A host that takes over 0.7 cores of two.** The machine then does less than its load, and only a cheaper operation helps.
- **A stall of one shard.** When shard 42 fell behind and changed its leader, several gateways stayed behind for 3 to 10 s after it had caught up. Their compilers took 0.2 to 0.5 cores of a full machine.
  The 74 seconds, of 5,500, in which a gateway's compilers took over 0.15 cores had 28,000 of the 158,000 late writes.

Freezing a leader for 1.5 s cost a warm gateway about 25 compiled methods, in routes, transactions, Netty's buffers and the JDK.

## The choice

| option | verdict |
| --- | --- |
| [Compile without guesses](compiling-without-guesses.md) | A sixth more for every operation, on the machines that run out first |
| Rehearse a failover | The places are too many, and count only once a method has a profile |
| The optimizer gives way from the start, as on shards | A saturated gateway then [stays slow](jvm-pauses-and-cold-starts.md#the-compiler) |
| **It gives way once it has worked for 10 s and has become quiet** | Chosen |

## Measured

Two fresh gateways ran side by side, each on one core with its pgbench: 64 connections and 1,800 operations a second. After a minute one had its optimizer lowered by hand, and a real-time process began to take half of each core, in pieces of 0.5 ms.
Then a leader was frozen for 0.8 s. The second run swapped their parts.

| mean latency in ms, in the second of the freeze and those after | as before | lowered |
| --- | --- | --- |
| first run | 438, 480, 455, 456, 153, 33 | 329, 47, 19, 17, 17, 17 |
| second run | 387, 256, 48, 28, 31, 19 | 399, 144, 19, 20, 31, 23 |

Rounds of up to 30 ms on the network's thread, in place of 1 before sessions go to other threads, saved a third of a starved gateway's switches. Its rate was 0.87 to 1.27 times as high in four pairs, so that was left.

The load generator's own process doubled its time in those seconds at full size. We did not trace that.
