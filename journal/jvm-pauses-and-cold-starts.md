# The JVM's pauses and cold starts

All figures come from a 32-core machine whose load average was 25 to 110 from other work. They
compare options; they are not the product's speed.

## The collector

A pause of a leader is a pause of its writes. Two clusters ran the standard cycle side by side (2
million rows, 1,000 writes/s, 1GB a node), with safepoints logged on one production node.

| | median pause | longest | all pauses | CPU | memory |
| --- | --- | --- | --- | --- | --- |
| G1 | 21 ms | 97 ms | 3.1 s | 116 s | 555 MB |
| ZGC | 0.2 ms | 39 ms | 0.5 s | 116 s | 860 MB |

Shards and gateways use ZGC. It has a failure of its own: a thread that allocates from a full heap
waits for the collector. A later run logged ten such stalls on a leader, of up to 56 ms, and the ZGC
run above had one write of 1.4 s whose cause was not captured. So the collector now aims at 70% of the
heap, which leaves room for a burst. The catalog is on no data path, and uses the serial collector and
the first compiler tier, which keep it near 85 MB.

## A restarted node is slow to lead

In a rolling restart no write failed, but the slowest took 310 to 450 ms, although most hand-overs took
under 30 ms. When leadership went to a node that had led before, the slowest took 16 ms. The class
log showed why: a first write loaded 471 classes on the leader, over half of them lambdas.

Initializing the product's classes at start, building the codecs of each request when it is first
served, and having gateways reconnect before they need to, gave 120 to 280 ms in the best runs and no
clear gain in the busiest. What is left is linking lambdas and running in the interpreter, which only
running the code can remove. So a shard node also rehearses leading when it starts, on a throwaway
shard (`ShardRehearsal`).

## The command line

`branch list` took 0.52 to 0.58 s with a JDK 25 ahead-of-time cache, which was expected to fix
start-up by itself. Two things undid it. picocli is compiled for Java 5, and a cache of linked classes
leaves such classes out. And the cache's recorded profiles start the compiler, which a half-second
process does not need: without them the CPU time fell from 0.9 to 0.6 s. Building only the subcommand
that was named, and starting Jackson beside picocli, took off about 0.1 s. An unlinked cache and a
dynamic class archive were no faster, and turning off verification gave nothing certain.
