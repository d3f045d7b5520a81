# A statement that started again took its advisory locks twice

**Found by:** The project's own records.

**How it showed.** After a merge, `SELECT pg_try_advisory_lock(1), (SELECT k FROM t)` ran once on the old schema and once on the new. One unlock then left the lock held. `pg_advisory_unlock` let go of two counts, and `set_config` was applied twice.

**Cause.** Starting again undid the statement's writes, and nothing of the session.

**Fix.** The settings are put back, and locks that the run took are given up. An unlock cannot be taken back, since another session may have the lock by then, so the next run's unlock of that key counts as done.
`setval` needs nothing: a counter only moves on, and the same value twice is the same.

**Test.** `SessionsAcrossSwapsTest.aStatementThatIsPlannedAgainLocksUnlocksAndSetsOnce`.
