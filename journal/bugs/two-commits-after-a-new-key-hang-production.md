# Two commits after a new foreign key hung production

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Two transactions across shards were open when a merge added a key. Both commits gave 40003, and later queries never answered.

**Cause.** Each was prepared on one shard, while its vote on the other checked the new key and waited for the other transaction. The check's limit covered only locks, and the search for deadlocks did not see the wait.

**Fix.** A key check's waits for prepared transactions are timed like those for locks. Inside a vote the limit is 1 s, and then the vote is 40001. `lock_timeout` covers them too.

A wait for a table that a branch is still copying is polled, and each poll starts the limit anew.

**Test.** `KeySwitchTest.aVoteDoesNotWaitWithoutEndForAPreparedTransaction`.
