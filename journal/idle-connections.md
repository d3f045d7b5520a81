# An idle node's cost

## The problem

With no load, a leader of a 48-shard cluster held 349 connections, and its machine sent 690 packets a second. That is two for each
connection: a ping, and the acknowledgement of the other side's. The [mesh](handshakes-at-failover.md) had made failover quick, but
what did that was the open connections, not the pings.

## Options

| Option | Verdict |
| --- | --- |
| Connect a leader's followers only to its partners | Not built. It brings the handshakes back when two leaders fail together. |
| TCP's own keep-alive, every few seconds | Not built. It saves wake-ups, but the packets still grow with the cluster. |
| **Keep the mesh, and watch a connection only while an answer is owed** | Chosen. |
| Let idle groups stop their heartbeats, as TiKV does | Not built. Something must still notice a lost leader within 400 ms. |
| **Send the heartbeats of all groups on one tick, in one packet** | Chosen. |

The pings had a second job: they cleared the connections to a machine that lost power, before a write needed one. That machine now does it
when it returns. Each peer that it connects to pings its older connections, and the kernel resets them.

## Results

`scripts/idle-cost`, on one 8-core virtual machine over loopback. TCP segments that a production node sends a second, in two windows of 10 s of one run:

| Shards, nodes | Before | No pings | And shared heartbeats |
| --- | --- | --- | --- |
| 4 on 12 | 86, 86 | | 30, 30 |
| 12 on 36 | 199, 197 | | 30, 30 |
| 24 on 72 | 534 (one window, overloaded) | | |
| 4 on 3 | | 105, 111 | 80, 78 |
| 48 on 3 | 468, 475 | 367, 377 | 77, 76 |

A node with one replica must send 20 heartbeats a second if it leads and 10 answers if not, and acknowledges as many: 27 on average, against 30.

Processor time showed no clear change. It was 5 to 8% of a core with one replica a node, before and after, and 13 to 17% with 48. The nodes had run
for under two minutes, so that includes compiling, and loopback has none of a tunnel's cost for each packet. With 48 replicas on a node, the shards'
own threads woke 467 times a second for their timers and took over 40% of it. Those timers still grow with the replicas on a node.
