# One queue of tests

## The problem

CI took 27 minutes on 32 cores, and printed no times. Reading `check` showed five phases in a row, of which only one could fill the machine:

1. Linters, and a build with Error Prone on four threads.
2. Unit tests, four modules at a time.
3. Two more builds.
4. System tests in 12 JVMs, in no useful order, beside the simulation's classes, one after another.
5. 42 regression scripts, eight at a time.

Each phase ended with a tail on a nearly idle machine, and the first failure hid all later ones.

## What was measured

No idle machine was at hand. These are single runs on eight shared cores, so processor time is the figure to trust.

| what | processor time |
| --- | --- |
| Starting a cluster of 5 nodes, and one of 11 | 24 s and 74 s |
| The small one through five merges and 2,500 writes | 73 s |
| The same with only the compiler's first tier | 45 s, of which 19 s to start |
| One command of the tool, as tests started it | 0.83 s |
| The same from the launcher's archive of classes | 0.50 s |

Compiling everything without Error Prone took 17 s of wall time. Error Prone took minutes, and no test needs its output.

## What was chosen

One quick build, and then every test class, script and module is a job in a queue, the longest first (`scripts/stages`). Error Prone runs beside them, into a folder
of its own. The simulation runs more than one class at a time at nice 19, since several have fewer seeds than the machine has cores.

The tests' commands use the archive. Tests with little data run their nodes on the first tier, as the checker always has. Tests of limits, faults and times keep the
product's own options, as do all regression scripts, since some of those measure memory that the compiler takes.

The first `.ci/seconds` was a guess from the number of clusters that each class starts.

## The first whole run

One run of `07e079f6` on 32 cores, with 16 jobs in real time and three of the simulation, took **19.8 minutes**, against 27 before with fewer tests. The goal of 15 is **missed**.
One other build and test ran beside its first 13 minutes.

| stage | jobs | summed | longest |
| --- | --- | --- | --- |
| Build | 2 | 27 s | |
| Static | 3 | 812 s | Error Prone, 703 s |
| Simulation | 22 | 3,230 s | `ClusterSimulationTest`, 1,008 s |
| Faults | 1 | 806 s | |
| System | 80 | 13,920 s | `MigrationToolsTest`, 794 s |
| Regressions | 42 | 1,571 s | 109 s |
| Unit | 17 | 880 s | `catalog`, 286 s |

We had guessed that idle tails were the cost. But the processors were under 2% idle whenever we looked, so no order of jobs can save five minutes. In the last nine minutes, samples of each JVM gave 7,900 s of processor time to
760 nodes, 3,900 s to the simulation and 1,200 s to the tests' own JVMs. That is about 10 s for a node, and the table above has 5 to 7 s for a start alone. So the next thing to try is an archive of classes for nodes.

The load reached 250, and two fault tests failed. Both were bugs of the product, and were fixed there: in `DamagedFilesTest` a damaged leader handed over for slowness before it lent its snapshot, so nobody read its files, and in `grouped-query-fails-when-its-node-crashes` a `DISTINCT` sent rows during a scan that cannot resume.
More jobs gain nothing on full processors, so the queue now has 12 places, as many as Maven had, and the simulation two.

A second reading found two holes. A JVM that exits with status 0 in mid-run passed, where Surefire had noticed; a job now also needs its report. And an abstract class named `*Test` would have failed as a job with no tests.

## What was not

| option | why not |
| --- | --- |
| Run the old phases side by side | 12 JVMs and 8 scripts make 20 clusters at the start and few at the end. One queue keeps the load even, which is what keeps tests in real time steady |
| One Maven for each class | Maven 3.8 finds a sibling module's classes only by running its phases, and several in one folder share Surefire's temporary files |
| Share clusters between classes | Classes own the database `production` and its table names, and a failure would spread. About 110 starts come to an estimated two minutes of the machine |
| Run the tool inside the test's JVM | Tests would no longer see its exit codes, environment and streams as users do |
| Fewer seeds | That would weaken the simulation |

## The second whole run

With 12 places, a run of `beda6e37` had two failures, both of the product.

- `up` gave up on a released folder with one very large commit. The trial of a copy replayed it for 85 s, and the real start then replayed it again, within one patience of 180 s. The patience now starts again when a node first answers.
  The released folders had also been wrongly counted as small data, and run with the optimizing compiler again, as they did before the queue.
- A restored catalog sometimes never learned of a resume that it had forgotten. It judges a pause only if no number was taken during its look, and its other first look takes one. It looked only once; it now looks until it could judge.

## An archive of classes for nodes

It was tried by hand, with the 7,900 classes that five nodes had loaded. In one run each on a busy machine, a shard node's start took 3.3 s of processor time with it, against 4.5 and 5.4 without,
and a gateway's 2.5 against 3.3 and 3.9. At about 1,700 starts that is one to one and a half minutes of the machine. Making the archive needs a cluster's run and 10 s, and its 76 MB
would count in the tests that measure a node's memory. It cannot bring 20 minutes to 15, so it was not built.

## At 43 minutes

With more tests, two whole runs on 32 cores took 43.0 and 42.1 minutes. The simulation ended 550 and 180 s after all else.

We had blamed `ClusterSimulationTest`, which took 2,144 s in the first. It is starved by its priority, but it already starts first, and it ended 380 s before the run did.
In the second run, the last 21 jobs to end were all simulations, most of them short, and several with one to four seeds. Two of those cannot fill a machine. So the second place now takes the shortest class first.
Giving the simulation the places that the clusters leave was rejected: a wide class has eight JVMs of 2 GB, and would compete with the last nodes' compilers and workers, which also run at low priority.

### Where the processor time goes

These are single runs on four cores of a busy machine, sampled with `perf`. Like runs of `MetricsTest` took 46 to 55 s, so a small difference means nothing.

| job | processor time | of which |
| --- | --- | --- |
| 8 seeds of `ClusterSimulationTest` | 301 s | Optimizing compiler 36%, first tier 5%, RocksDB 8%, kernel 5%, collector 1% |
| `RevertTest` | 229 s | About 90 commands 103 s, five nodes 91 s, the test's JVM 9 s |
| `MetricsTest`, little more than a cluster's start | 54 s | The JVM's own code, mostly loading and compiling, 49%. Kernel 13%, collector 4% |

Each fork of the simulation compiles the whole product anew, and most end after four seeds. A fork with at most 16 seeds now keeps to the first tier. Each pair below gave the same fingerprints.

| simulation | seeds in a JVM | both tiers | first tier |
| --- | --- | --- | --- |
| Overload | 1 or 2, in four JVMs | 343 s | 186 s |
| Arriving tables | 2 or 6, in four JVMs | 403 s | 237 s |
| Move | 4 | 307 s | 243 s |
| Revert | 8 | 100 s | 59 s |
| Cluster | 8 | 301 s | 202 s |
| Lost seed | 16 | 269 s | 169 s |

In a whole run `ClusterSimulationTest` has 64 seeds in each JVM, and keeps both tiers. Where the two break even was not measured.

The tests' commands lacked the launcher's single compiler thread and higher thresholds. With them `status` takes 1.01 s against 1.30 (means of eight, in turns), and the commands of `RevertTest` 84 s against 103.
A test that polls with commands will only poll more often.

With these three changes and two more simulations, a whole run took 40.7 minutes, against 42 and 43 before. We had guessed 5 to 8 less. The system tests took longer (20,757 s summed, against 18,553), and the simulation still ended four minutes after them. The goal of 15 minutes is far off.

| tried and left | processor time | why not |
| --- | --- | --- |
| An archive of 12,000 classes and lambdas for nodes | Five nodes 29 s, against 32 to 41 | Making it takes a cluster's run and 21 s, before any test can start |
| Higher thresholds in nodes | 37 s, against the same | Within the noise |
| Less inlining and huge pages, for the 8 cluster seeds | About 220 s | No better than the first tier. It may suit the 64 |
| Commands with an unmoved archive, and besides that a small heap, huge pages or no compiler | 1.07, 1.05, 1.18 and 1.23 s | No gain |
| Looking for waste in `RaftSimulationTest` | Collector 5%, no method over 3% | None found |
| Polling less often | Not measured | It would change the timing of fault tests |

The figures 343 and 220 are differences: the meter had also counted the runs before them.
