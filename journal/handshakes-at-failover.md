# A new leader's handshakes

## The problem

At 48 shards, losing a leader held writes for up to 4.2 s, and a clean restart for 0.9 s. Nearly the same code at 12 shards, on the same kind of
machine, took 0.4 to 0.7 s and 52 to 72 ms. The elections were equally quick, and the new leaders had been warm for half an hour.

Two things in the logs gave it away. A new leader's two cores were full for five seconds, mostly in user code. And a clean stop
took about a second to hand over, which is how long a leader waits for its followers to connect to the other leaders.

A follower had connections only with its own shard and the gateways. With 5% of the writes across shards, a new leader needs one to and one
from each of 47 others within a second. Once it was slow, each of those and each gateway opened one more, to ask whether it was alive. That
makes about 165 handshakes with mutual TLS, in code that a node otherwise hardly runs.

## The wrong guess

After the first run at this size we blamed a cold write path, and built [the warm-up](warming-followers.md). That cause was real, and it was all
that a test of two or four shards could show. We did not ask why the stall was longer at 48 shards than on one core.

We had also [seen this cost](short-outages.md) before, at 115 ms, and mended it only for planned handovers, to save pings.

## Options

| Option | Verdict |
| --- | --- |
| Faster handshakes, by native TLS or resumed sessions | Not built. The pause would still grow with the cluster. |
| A leader keeps introducing its followers to its partners, a few a second | Not built. It halves the connections, but adds messages of its own and misses two leaders that fail together. |
| **Production's shard nodes all stay connected, on one lane** | Chosen. A shard also asks for a sign of life on that lane, and gateways keep the lane that they use for it. |

Both builds ran on the same 120 machines, once each and the new one first: 48 shards, 24 gateways, 48 million rows and 15,000 writes/s.

| Slowest write, ms | Before | After |
| --- | --- | --- |
| Clean restart of a leader | 839, 1,376 | 180, 132 |
| Power loss on a leader | 2,736, 2,359 | 495, 485 |
| Three leaders cut off | 3,899 | At most 1,000 |
| From "Stopping" to the next leader | 1,032, 1,002 | 90, 120 |
| Processors busy with no fault, on machines with one replica and with two | 30%, 46% | 32%, 48% |

So the pings cost about 4% of one core at 96 nodes, and that grew with the cluster, until [they were removed](idle-connections.md).
