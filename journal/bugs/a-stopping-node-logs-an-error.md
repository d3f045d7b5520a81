# A node that stops can log an error

**Seen** once, in `RollingUpgradeTest`, in the log of a node of 0.5.0: `ERROR rejectedExecution - Failed to submit a listener notification task`. Nothing was lost.

**Cause.** All network threads were told to stop at once. One accepted a connection, and gave it to another that had already ended.

**Fix.** The listener is closed first. No test forces the moment.

The test runs the real 0.5.0, which keeps the race. So it now passes over that one message while a node of 0.5.0 stops, and still fails at any other error. A node's first line now names its release, which tells the two apart.
