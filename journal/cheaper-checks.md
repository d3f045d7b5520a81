# Cheaper checks

## The problem

A whole `./check` took 37 minutes on 32 cores, about 71,000 processor-seconds, and the processors were full ([before](one-queue-of-tests.md)). The goal was 20 minutes, and ten for a change to one module.
Only wall times had been kept, which on full processors say more about a job's neighbours than about the job.

## Counting

`up` detaches its nodes, so their time was nobody's. Each job now runs under a small process that adopts and reaps them, and `.ci/seconds` has both figures. The first version missed nodes that were
still dying when the test's JVM ended: one class showed 23 s for 190 s of work. It now waits for them.

No idle machine was at hand. All figures here are single runs on cores shared with others, mostly at 8 to 15 runnable threads a core. **Load inflates processor time itself**: the same start of five nodes took 14 s on a quiet machine, and 23 and 30 s on a busy one.
So only pairs taken side by side mean anything.

## Where it went

Sampled with `perf`, by process and thread:

| job | processor time | of which |
| --- | --- | --- |
| `MetricsTest`, little more than a start | 21 s | Five nodes 14 s, mostly loading classes. The test's JVM 5 s, half of it the optimizing compiler |
| `RevertTest` | 82 s | Commands 56 s, nodes 22 s |
| `ShardFailoverTest` | 1,166 s | The optimizing compiler 257 s, commands 83 s. Most of the rest is its four clients' transactions, which run as fast as they can for as long as it lasts |

## What each step saved

`RevertTest` in three rigs, run once, side by side on the same crowded cores:

| rig | processor time | wall time |
| --- | --- | --- |
| As it was | 154 s | 225 s |
| Commands in the test's JVM | 80 s | 143 s |
| Besides: an archive for nodes, their compiler at normal priority, and the first tier for the test's JVM | 64 s | 131 s |

Regression scripts and most fault tests had kept the optimizing compiler, and now drop it too. Five short scripts took 29 to 36 s each without the archive, and like ones 18 to 31 s with it.
**For `ShardFailoverTest` no gain showed**: its two parts took 1,328 s on cores four times as crowded. We had guessed half. What it costs is its clients, times its length.

An archive of classes had been rejected before, because making it delays every test. It is now made while the static checks and simulations already run, and only if six jobs can use it.

| start of five nodes, in turns | processor time |
| --- | --- |
| First tier only | 23 and 30 s |
| Without verifying classes | 18 s |
| With the serial collector | 20 s |
| **An archive of 11,000 classes and lambdas** | **13 and 15 s** |
| That with resolved constants | 16 s |
| That with classes linked ahead of time | 18 s, and a catalog's collector refuses it |

## Full processors make more work

We had meant to add places, since tests that no longer start commands mostly sleep. But with three heavy jobs on crowded cores, none ended in seven minutes.

- An idle cluster of five nodes uses 0.18 cores, in timers and heartbeats, with no hot spot. On crowded cores the timer threads were a quarter of all samples. That cost runs by the clock, whatever the progress.
- Nodes build, copy and compile at nice 10. A test's clients run at nice 0, and write until the merge is done. So the less time is spare, the longer they write.

Longest first had put all such jobs at the start, twelve at once. Now a third of the places take them, and the rest take light jobs. **This step is reasoned, not measured**: it needs a whole machine.

Simulations with a few seeds used to wait at nice 19 and end last, on a nearly idle machine. They are now jobs like any other. Only those that can fill the machine still take spare time.

## Commands in the test's JVM

The earlier reason against it was that tests would no longer see exit codes and streams. They do: `Main.run` returns the code, and each command's output is diverted by its thread.
The process itself is still run by every regression script, the checker, `CommandLine`, and all commands that start nodes.

Each such command first sleeps for 0.4 s, about what a process takes to start. Without that, tests that poll would poll ten times as often, and fault tests would have another timing than they were written for. A sleep costs no processor time.

## Choosing jobs for a change

Coverage cannot choose: a node loads nearly all classes at its start, and every test writes rows. So a table names the slow jobs that aim at each module. By the old wall times, a module of the product selects 4 to 22% of a whole run.
Error Prone takes only a pattern of files to leave out, with no negation, so it is given the names of all unchanged files.

## What was not done

| option | why not |
| --- | --- |
| Fewer seeds, or clients that pace themselves | Both weaken the tests. They are the two largest sums left |
| Share clusters between classes | A start is now about 10 s, and a failure would spread |
| Compare with PostgreSQL on the simulation's cluster | Those tests use real drivers and tools, which need sockets. They cost 40 to 400 s each |
| Error Prone with the optimizing compiler | It had used 229 s after 14 of about 40 compilations, and was stopped. It is at most 1% of a run |
| Cheap nodes for released folders | One of them needs the optimizing compiler, and there was no time to run the rest |
| Parts of the checker's run | Its planted bugs need one history with all of its faults |
| An archive for the product's own nodes | Its pages count in a node's memory, and it does not help a new leader |

## Result

**The goal of 20 minutes is missed.** The first whole run took 27.1 minutes on 32 cores, against 37 for 0.5.0, with about a tenth more tests and some other work beside it. It used 46,000 processor-seconds, and twenty minutes are 38,000.
The system tests took 23,800 of those, the simulations 14,500, the scripts 4,400 and the checker 1,550. One job, the cluster simulation, took 6,900. Starting the jobs in another order cannot close the gap.
`--changed` was timed only for a change to a test, at 1.3 minutes.

Some jobs still take over three minutes. The checker's run and the wide simulations are not split, `TransactionsMatchPostgresTest` is mostly one method, and others were only timed on crowded cores.

`node-outgrows-its-memory` now has cores of its own, but stays open: it was not run there, and cores would hide an excess under load without explaining it.

One script failed for a reason in the product: `long-read-on-a-full-disk-stops-all-reads`. We first blamed the cheap nodes, and gave it back the product's options. It failed with those too, four times of four in all, while 0.5.0 passed twice.
