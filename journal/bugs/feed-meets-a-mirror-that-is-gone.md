# The feed logged "the mirror is not seeded"

A model-run check saw `NullPointerException: the mirror is not seeded` once in a branch node's log, without a stack. No client noticed.

**Cause.** The feed looks at the mirror, reads production's log for up to a second, and then handles what it read. If the last branch was dropped in between and the page held a merge's swap, the feed asked the deleted mirror for that swap's trees.
We found this by reading all callers. It gives that very message, but the first sighting left nothing that proves it the same.

**Fix.** The task that proposes an event first checks that there is a mirror. The feed now logs a null pointer with its stack.

**Test.** `DroppedMirrorSimulationTest`, which failed without the fix.
