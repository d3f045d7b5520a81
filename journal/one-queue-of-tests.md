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
