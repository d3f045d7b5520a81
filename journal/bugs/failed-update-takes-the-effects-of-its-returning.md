# A refused update took the effects of its RETURNING

**Found by:** Independent model-run testing of 3a8aff23. No release had it.

**How it showed.** `UPDATE ... SET turn = nextval(...) RETURNING pg_advisory_lock(77)` failed on a unique key, and kept the lock.

**Cause.** So that `currval` shows its own row's value, every call with an effect in `RETURNING` was made before the write.

**Fix.** That happens only if one of them shows earlier effects, as `currval` and `nextval` do. Only the calls on sequences are then made early, and a lock beside them waits for the write.

**Test.** `RowLocksTest.aRefusedUpdateTakesNoLockOfItsReturning`.
