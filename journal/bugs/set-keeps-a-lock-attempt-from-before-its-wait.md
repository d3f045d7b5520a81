# `SET` kept a try at a lock from before its row's wait

**Found by:** Independent model-run testing of 768ecd60. No release had it.

**How it showed.** An update waited for its row. Its `SKIP LOCKED` subquery or `pg_try_advisory_xact_lock` then stored a failure, though the lock was free by then.

**Cause.** [An earlier fix](locking-subquery-in-set-now-deadlocks.md) computed every part of `SET` that locks before the row's own lock, and again only if what it read of the row had changed.

**Fix.** Only subqueries that wait for row locks come early.

**Tests.** `RowLocksTest.aTryAtALockComesAfterTheWaitForItsRow`, and the script.

In one run of the script PostgreSQL itself stored 0, probably because its commit woke the waiter before it had freed the other lock. So the script now expects the values themselves. Here a try waits for a decided commit, so the test keeps both locks in one transaction, as a second reader asked.
