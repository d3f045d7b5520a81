# An idle transaction of over 1,300 rows was lost with its leader

**Found by:** The project's own records: guarantees.md promised that an idle transaction goes on, and transactions.md gave a limit.

**How it showed.** A transaction of 3,000 rows idled for 2 s, and failed with `40001` when its leader was killed. Nothing was committed.

**Cause.** A tick saved at most a megabyte of heap, so a heavier transaction was never saved.

**Fix.** Heavy ones have room of their own, and are saved one at a time. The next waits until the last is paid for, at 2.5 MB a second. Each such save costs other writes what that transaction's commit would.

**Test.** `SavedTransactionsTest.anIdleTransactionOfManyRowsOutlivesALeaderThatIsLost`.

**Along the way.** Staging an idle transaction would have made its copy small, but a staged transaction may hold no DDL, so a migration would have failed for having paused. The room stays bounded, since every replica keeps the copies in memory.
