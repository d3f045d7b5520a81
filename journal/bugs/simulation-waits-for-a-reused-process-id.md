# The simulation waited for a reused process id

One full check never ended, though all of `ClusterSimulationTest`'s JVMs had. At its end, `Forks` asked each of them for `onExit` again. For a process that has been reaped, the JDK then watches its id,
and a kernel thread had taken one of those ids meanwhile.

It now waits only for those that are still alive. No test provokes it, since that needs the ids to wrap around.
