# A returning replica acknowledged entries that it did not store

Found by independent model-run testing of 03e44ccd.

**How it showed.** After an override on a replica that was far behind, the missing one returned and was shown as up. Of 100 rows acknowledged later, 7 were left
after two pauses.

**Cause.** A follower took every entry below the start of its own log for one that it had, since what is trimmed was committed. An override is the one thing
that takes back what was committed.

**Fix.** Before it looks at a message, a follower compares each position in it with what it knows as committed. Below its log's start, a later term than the
start's is a contradiction. Within the log, any other term is. Beyond the log, where only the store has the entry, a term from across an override is. It then
gives up its state, and its log from there. This needs the [jump in terms](returning-replica-loses-writes-made-after-accept-data-loss.md). It replaces the check
that ran only when entries were overwritten, which also missed a leader whose log starts above the point of conflict.

**Test.** `TwoHistoriesSimulationTest.aReplicaThatReturnsAfterAnOverrideGivesWay`, whose logs are trimmed every few entries.
