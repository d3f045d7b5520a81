# Advisory locks belonged to transactions, not to the connection

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Deadlocks through `pg_advisory_lock` hung. A session waited for its own `pg_advisory_xact_lock`. And a transaction lost its lock when the session gave up the same key.

**Cause.** Each session lock is a transaction of its own, and the shard did not know which transactions were one connection's.

**Fix.** A statement names the other open transactions of its connection. The search for deadlocks treats a wait for one of those as a wait for that statement, and also runs with one shard.
Each key is two locks, one for a session and one for a transaction, and either is given only while no *other* connection has its twin.

**Test.** `TransactionsMatchPostgresTest`: two schedules with advisory locks, and `aDeadlockThroughASessionsAdvisoryLockFailsOneStatement`.

**Along the way.** Letting two transactions hold one lock would have touched staging, saved copies and prepared records. Two locks need none of that.
A first design, on paper, had a waiter give its lock back whenever the twin was held. Three waiters could then pass the two around for ever, so a lock that is only offered to a waiter does not count as held.
