# A busy session lost its advisory lock whenever shard 0's leader crashed

**Found by:** The project's own records.

**How it showed.** A session that held a lock and kept running statements was ended with `08006` at each of three kills.

**Cause.** Each statement asks the shard whether the lock is still there, by a step in the lock's transaction. So that was never idle for long enough to be saved, and a copy that was saved lacked the newest step.

**Fix.** The shard saves a session's lock before it grants it, and again under each new leader. The gateway does not count a step that took no lock among those that a copy must have.

**Cost.** Taking a session lock costs one entry in the log.

**Test.** `SavedTransactionsTest.aSessionsLockOutlivesLostLeadersThoughItIsNeverIdle`.
