# A node reported itself down during each change of leader

**Found by:** The project's own records.

**How it showed.** `/health` gave 503 for a tick on a node that had just taken a shard's lead. The checker's rule on rolling restarts had been narrowed to get round it.

**Cause.** A replica counted as up only with a leader that serves, which no replica has in the middle of a handover.

**Fix.** One that was caught up within the last second, and lacks only such a leader, is `changingLeader`, and its node is up. `RESTART_WAITS_FOR_PEERS` is as strict as it first was.

**Test.** `HealthSimulationTest`.

**Along the way.** `caughtUp` keeps its meaning, because a replica goes by it before it discards damaged files.
