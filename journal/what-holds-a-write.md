# What holds a write

## The problem

Most writes over 300 ms were never traced: they are rare, and gone by the time that a profiler runs.

Timing each stage of each write would cost every write, and could only say "the loop". So a leader looks every 50 ms, while writes are under way, at how late the look is, at the stack of a long task, and at its log.
A slow write [sums up the looks of its time](../docs/operating.md#find-what-held-a-write). That misses the time before the network's thread reads a request, which is how we learnt that [a plan was decoded there](bugs/merge-of-thousands-of-tables-holds-writes.md).

## Beside large commits on full cores

Both clusters, with two shards of three replicas, had four cores of a busy machine. One client updated 200,000 or 500,000 rows again and again, and another one row.

No task of the loop stood out. The largest cause was a pause of the whole process. The JVM's log showed the collector waiting up to 265 ms for threads to **reach** a safepoint; in those we looked at, it then stayed there for 0.03 ms.
With no idle core, one thread that has lost its processor stops all the others.

We guessed that the threads at nice 10 were those, since the gateway has none and showed no such wait. That did not hold. One run of 20 s each:

| at the priority of writes | waits for a safepoint over 40 ms | the longest, ms |
| --- | --- | --- |
| As shipped | 12 | 178 |
| The warm-up | 14 | 242 |
| The compiler too | 4 | 171 |

The branch cluster took a third or more of the cores. Its processes were switched to nice 5 and back within one run, for three spans of 5 s each:

| | writes done | p99, ms | slowest |
| --- | --- | --- | --- |
| As shipped | 179, 260, 292 | 126, 53, 35 | 158, 57, 50 |
| The branch cluster at nice 5 | 263, 390, 385 | 58, 26, 24 | 71, 46, 42 |

That is the most promising change for clusters that share a machine, and it is not made yet. It also weakens the branch cluster against every other program there,
and a [paced mirror](bugs/swap-beside-large-commits-holds-writes.md) once never caught up. Neither cost was measured.
