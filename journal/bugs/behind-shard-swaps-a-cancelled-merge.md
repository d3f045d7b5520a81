# A shard that was put back applied a merge that had been cancelled

Found by independent model-run testing of a7eaf504.

**How it showed.** A shard was copied while armed. The merge was cancelled, a table was created, and the copy was put back. That shard's values were multiplied by 100 and the other's were not.

**Cause.** An armed shard took any newer schema version as proof that its attempt had committed. It then had the others' version, which was all that the catalog compared.

**Fix.** A leader that finds a vote on its disk asks the deciding shard. And the others [remember](../one-history.md) that this shard took part in the later swap, so it refuses.

**Tests.** `OneHistoryTest.aVoteFromTheDiskDoesNotSwapForALaterSchema`, and the script.
