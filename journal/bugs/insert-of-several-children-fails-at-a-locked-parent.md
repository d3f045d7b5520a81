# An INSERT of several children failed at a locked parent

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** It gave 55P03 at once, with no `lock_timeout` set.

**Cause.** An insert first tries all shards without waiting, and went on in turn only if the error named a row. A wait for a parent names none.

**Fix.** Any 55P03 of that first try sends it in turn.

**Test.** `RowLocksTest.childrenOnSeveralShardsWaitForALockedParent`.
