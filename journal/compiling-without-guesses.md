# Compiling without guesses

## The problem

At full size a new leader was slow for ten seconds although it reported itself warm, and a merge moved 39 leads of 48. A cluster that had just started on busy cores fell 5 s behind at 800 writes a second.

`scripts/new-leader` repeats both on one shard: three replicas on two cores each, 256 connections, and an open loop on Zipf keys (56% updates, 24% inserts, 15% reads, 5% transactions). It shows each second's latency beside the compiler's time.
There is no TLS and no distance. Except under [the result](#the-result), figures are single runs on eight cores of a busy machine, at 8,500 operations a second of about 14,000.

## The cause

The optimizing compiler leaves out each step and type that it has not seen, and throws the method away when one comes. In the flight recording of one handover, the new leader lost 141 compiled methods at 117 places, nearly all in its first second. Compiling them again took 2.7 s of processor.

| the places, sorted by reading | examples |
| --- | --- |
| about a tenth depend on the statements | `Evaluator.test`, `Values.decode`, `RowWork.change` |
| a backlog, resent writes, a new term | `Intake.waits`, `ShardState.receiptOf`, `Pipeline.isDue` |
| real sockets, where the rehearsal has a network in memory | `Frame.Decoder`, `ChannelOutboundBuffer.nioBuffers` |
| the JDK's code, which all of those share | `HashMap.merge`, `TreeMap.putAll`, `ThreadPoolExecutor.getTask` |

[The rehearsal](warming-followers.md) was built when shards compiled without such guesses, and its entry says that it works only so. They [came back later](prompt-or-thrifty.md), after a trial that had a seed and no handover. `CompiledCodeTest` now guards that.

## Options for a new leader

The preferred replica was restarted, warmed up, and took the lead back.

| option | slowest write, ms | compiler in the first 4 s, cores × s | verdict |
| --- | --- | --- | --- |
| 0.5.0 | 319, 707; at 7,500 a second 477, 530, 450 | 2.0 to 2.5 | |
| No profile of branches (`-XX:-C1ProfileBranches`) | 253 | 2.1 | The interpreter still counts them: 306 methods were lost |
| Nor of types | 440 | 1.6 | No |
| Trap limits of zero | 187 | 0.8 | 36 methods lost, most to guesses at types |
| **And `-XX:-UseTypeSpeculation`** | 83, 213, 181, and 717 just after a merge; with quick lambdas at 7,500 a second 208, 113, 115 | 0.7 to 1.1 | Chosen |
| And the JDK's own inlining | 1,530, 750 | 2.5 | Its compiler is not done when the warm-up ends. A write cost the same |
| An ahead-of-time cache, with the profile of a real leader under this load | 318 | 2.0 | No gain. It also refuses to load if a flag of the compiler differs |
| Warming on real statements, at its best | 176 | 0.8 | Not built, see below |

**Real statements were measured without building them.** The replica really led for 32 s at 600 operations a second, lost the lead, and got it back under the full load. No sample on a follower could be truer than that.
It did as well as the chosen flags, and costs a leader nothing. But that replica had also met real sockets, a real takeover and a small backlog, which are most of the list above, and a sample that is run aside brings none of them.
It would need a message, a second copy of the hot rows, and a stage with three replicas on sockets. Each new branch in the code would be a new way to be cold, and swaps and overloads would still throw code away. It remains the way to win back what the flags cost.

Gateways keep their guesses: the flags [cost them a third](jvm-pauses-and-cold-starts.md#the-compiler). So do branch nodes, which do not warm up.

## What the flags cost, and quick lambdas

| a leader's µs for an operation, by `perf` | compiled Java | the JVM | kernel | RocksDB |
| --- | --- | --- | --- | --- |
| With guesses | 50 | 8 | 39 | 26 |
| Without | 61 | 15 | 36 | 35 |
| And the JDK's inlining | 61 | 14 | 37 | 34 |
| Without, with huge pages and compact headers | 59 | 14 | 37 | 29 |

RocksDB's column shows the noise. The flags cost 13 to 18%, and nearly half of that was `Unsafe.allocateInstance`: with a limit of zero the compiler gives up that intrinsic, by which each lambda is made.
It asks about the limit only if the calling method has a profile. Three commands keep `DirectMethodHandle.allocateInstance` from getting one: it is never compiled alone, the quick compiler does not inline it, and the interpreter's threshold for it is out of reach.

| a lambda that escapes, ns | optimized | by the quick compiler |
| --- | --- | --- |
| With guesses | 13 | |
| Without | 50 | 63 |
| **With those commands** | 17 | 92 |

The call then left a leader's profile, where it had 6 µs. This leans on the JVM's insides, but only for speed, and a test notices if a JDK ends it. Huge pages were not kept: they gain about 4%, and nobody has checked a node's memory with them.

## A cold start

We guessed at class loading, and at the optimizer. It was the *quick* compiler: the flag that lowered the optimizer's priority lowered both, so on busy cores they got 0.07 cores and writes stayed in the interpreter.

| slowest write in the first 12 s, ms | two busy processes on each core, 800 a second | one core for each replica, 1,500 a second | two free cores, 3,000 a second |
| --- | --- | --- | --- |
| Both compilers at nice 10, as in 0.5.0 | 6,057, 6,720 | 1,365 | 1,125, 1,044 |
| Both at nice 3 | 4,984 | 1,551 | |
| Both at 0 | 1,702, 2,244 | 2,138, 3,380 | 948 |
| **Only the optimizer at 10** | 2,394, 2,209, 1,225 | 1,148 | |
| Both at 10, and an ahead-of-time cache | | | 835 |

No flag sets one compiler's priority, so the node does that itself. The cache took a start from 8.7 s to 8.1, which is not worth a training cluster for each JDK. A first series was useless: pgbench prepares its statements one at a time, and was 4 s behind by that alone.

## A merge that leaves the lead

A swap needs a majority that has built. The lead moved as soon as *one* follower had, if the leader's forecast put its own end over 10 s away. That move ends no merge sooner while the other follower builds too, and the forecast counted a build's slow start as its pace.

Now the lead moves only when a majority has built without the leader, and has waited 3 s for it. The forecast is deleted. `LateReplicaTest` holds the builds of a leader and a follower, and the lead stays.
**The gain in moves was not measured on real builds**: those here are too short for either rule. If a shard's three builds end in any order, the leader is last on a third of the shards, and 3 s late on fewer.

A leader now reports every build that it lacks, where it had hidden short ones. So a sick leader can also leave for slowness during a short build.

## A swap

Without guesses a swap cost its leader 8 compiled methods, and 0.2 s of the compiler. They were at steps whose classes had never been linked. The gateway lost 23, for 0.2 s, mostly in the JDK's virtual threads and in Netty's buffers.
Neither was for the new schema's code, so nothing is warmed for it.

## The result

0.5.0 and this work ran in turn on a quiet machine of 32 cores, with a million rows. Three clusters ran side by side, on one disk. Each measured its own capacity, and then ran at 60% of it. Every sum was right.
The later build also has other changes of 0.6.0.

```sh
taskset -c 0-13 scripts/new-leader /tmp/a warm capacity cycle --rows 1000000
taskset -c 14-23 scripts/new-leader /tmp/b warm capacity handover --rows 1000000 --port 7600
taskset -c 24-31 scripts/new-leader /tmp/c start --busy 2 --start-rate 800 --rows 1000000 --port 7800
```

| slowest operation, ms (count over 300 ms) | 0.5.0 | now |
| --- | --- | --- |
| A handover to a replica that never led | 825 (26,646), 2,905 (86,282), 2,428 (83,541) | 209, 75, 266 (none) |
| A cold start on busy cores | 8,250, 6,196, 7,507 | 1,208, 2,402, 722 |
| Branch and alter | 79, 194, 1,527 (45,159) | 83, 57, 63 |
| The merge | 1,249 (50,876), 177, 1,178 (72,692) | **716 (12,298), 682 (26,071), 672 (9,107)** |
| The 13 s after it | 194, 85, 273 | 67, 104, 40 |
| New leaders in the cycle | 2, 0, 2 | 2, 2, 0 |
| Capacity, thousands a second, in six clusters | 13.2 to 17.2, median 15.0 | 13.0 to 16.7, median 14.6 |

On the busy machine, at 7,500 a second and in turn, a handover from a leader that stops held writes for 245, 217 and 284 ms in 0.5.0, and now for **501**, 147 and **462**. The first of those had 589 ms with nothing going on. The third is not explained.

## What is left

**The merge still misses the 300 ms at 60% of capacity**, also when no lead moves. The compiler has at most 0.2 cores then, for a second or two. Three merges at 8,000 a second were traced on the busy machine.

| the leader's loop, % of a second | running | waiting for a core |
| --- | --- | --- |
| While the worker builds | 53 to 70 | 8 to 16 |
| The two seconds in which writes took 650 ms | 59 to 62 | 22 to 33 |
| Afterwards | 36 to 45 | 2 to 9 |

- From a build's start each write also looks up a before-image, which took up to 6% of a core.
- Catching up runs on the loop, and a slice lasts a third of the time that it had queued. So **a backlog makes the loop give more away**: 12% of a core in one trace, and 24% in another.
- The loop and the network thread waited for a core while the two cores had 0.3 idle. In one merge, which shared its cores with other work, the build's flush also set off 6 s of compaction at 0.4 cores.
- Not tried: a smaller share for catching up while small writes queue, and holding compactions back. Nor was it separated how much the load's hottest row adds, for which transactions queue.
- Why the lead moved twice in four of the six cycles was not recorded.

A write's cost was not halved, and rose. In a leader's profile RocksDB's reads and writes take 18 µs each, and are the largest items on its loop. A cold start still holds writes for a second or two, and its gateway compiles for eight seconds beside it.
