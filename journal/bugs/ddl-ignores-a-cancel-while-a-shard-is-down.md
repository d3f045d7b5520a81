# DDL ignored its timeout while a shard was down

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A DDL statement went on waiting for minutes after its `statement_timeout`.

**Cause.** The catalog reported a cancel only once every shard had confirmed it.

**Fix.** A cancelled change with no attempt open can never swap, so the catalog answers at once and cleans up when the shard is back. With an attempt open the outcome is unknown, and the statement still waits.

**Test.** `BranchTest.aCancelOfDdlIsAnsweredWhileItsShardsAreOutOfReach`.

**Along the way.** The first version waited two more seconds for the clean-up. That broke the wait that the request asks for, and the test's caller timed out.
