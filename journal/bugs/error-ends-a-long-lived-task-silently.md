# An error could end a long-lived task silently

**Found by:** A lead from independent model-run testing of 70dcf0bd, from reading.

**How it would show.** After an `Error` other than a full heap, such as a thread that cannot be started, a node would seem up with no feed, backup or running command, and nothing in its log.

**Cause.** `SystemScheduler` runs tasks in futures, and nobody looks at the future of a task that should never end.

**Fix.** Every task's `Error` is logged. In the feed, the backup, a catalog's command and the thread that follows the layout, it stops the process, as a loop's failure does, so that another replica carries on. A stack overflow in the first three is retried.

**Test.** `SystemSchedulerTest.onlyAnErrorInAVitalTaskStopsTheProcess`.
