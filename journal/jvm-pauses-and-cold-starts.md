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
shard (`WarmUp.link`).

## The compiler

A fresh leader on one core could not keep up with 750 writes/s, although it needs a third of that core when warm. The compiler's
threads were taking half of it. These are medians in milliseconds, for each 2 s from the first write. Each row is one run over TLS,
with the options on every node.

| | 0 s | 2 s | 4 s | 6 s | 8 s | 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| Defaults | 204 | 933 | 1,526 | 1,942 | 2,052 | 1,603 |
| No speculation | 165 | 680 | 487 | 474 | 459 | 8.9 |
| Compiler at nice 10 | 264 | 128 | 7.0 | 5.1 | 3.7 | 2.0 |
| Both (chosen) | 77 | 119 | 3.8 | 5.1 | 2.7 | 2.3 |

So the first seconds of a cold cluster are still slow.

"No speculation" is `PerMethodTrapLimit=0` with `PerBytecodeTrapLimit=0`. The compiler otherwise leaves out branches that it has not
seen taken. The first seed or merge takes dozens of them in code that it shares with writes, which is then thrown away and compiled
again. In one run each on 8 cores, the options took write p99 during a seed from 3.2 times idle to 1.6, and during a merge from 1.9 to 1.8.
They cost a saturated shard 10 to 30% more for each write, and one at 750 writes/s nothing that stood out.

We first gave both to gateways too, having measured them mostly at a low rate. A saturated gateway on one core then took 63 to 80 µs a
write in place of 39 to 45. Taken apart, that was 34 µs with neither, 45 without speculation and 58 with both: a compiler that gives
way to a process which never rests falls behind. Only shards have them now.

Linking was not enough either: see [warming a follower up](warming-followers.md).

## A heap that grows

On virtual machines, a cluster's first seconds of load had stalls of 170 to 545 ms that we had put down to cold code. The largest each
fell inside one of the collector's first cycles on that shard's leader, with no long safepoint and no allocation stall. The heap began
at 128 MB, so those cycles had to get and first touch new pages, which is slow there. With the heap touched at start, the same cycles
ran and writes over 300 ms went from 48 to none (one run each). Production nodes now do that. It costs about 1.2 s of start-up for each
gigabyte on two cores, and the memory is taken even when idle.

## The command line

`branch list` took 0.52 to 0.58 s with a JDK 25 ahead-of-time cache, which was expected to fix
start-up by itself. Two things undid it. picocli is compiled for Java 5, and a cache of linked classes
leaves such classes out. And the cache's recorded profiles start the compiler, which a half-second
process does not need: without them the CPU time fell from 0.9 to 0.6 s. Building only the subcommand
that was named, and starting Jackson beside picocli, took off about 0.1 s. An unlinked cache and a
dynamic class archive were no faster, and turning off verification gave nothing certain.
