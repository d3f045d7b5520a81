# A statement could commit after its session had lost an advisory lock

**Found by:** The project's own records. It was a documented limit.

**How it showed.** If shard 0 freed a session's lock, a statement that was already running went on and committed, while another session held the lock.

**Cause.** The lock was only checked as each statement began.

**Fix.** Before a transaction with writes or DDL commits, it takes the [twin](session-advisory-lock-deadlocks-hang.md) of each session lock, which the shard gives only while the session still has that.
The twin is part of the commit, so the next holder comes after it or the commit fails. While a session holds such a lock, each of its commits takes one more round trip and includes shard 0.

**Test.** `ClientToolsTest.aSessionThatLosesItsAdvisoryLockIsEnded`, with a `COPY` that is open while the lock is lost. No test loses the lock under DDL.

**Along the way.** A second check just before the commit would only have made the window smaller.
