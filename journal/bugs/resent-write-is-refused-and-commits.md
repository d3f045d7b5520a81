# A resent write could be refused, and commit

Found by reading every source of a class 53 error. It was not seen on a cluster.

**Cause.** A shard with 20,000 open transactions refuses another with `53000`, which says that nothing was committed. It did so for a resent statement too,
whose first copy might still be in the network. That copy could commit once there was room, and a client that tried again would write twice.

**Fix.** The shard has the gateway send such a statement again. If no room comes in time, the client gets `40003`.

**Test.** `CommitPathTest.aFullShardGivesNoErrorToAStatementWhoseEarlierCopyMayStillCommit`.
