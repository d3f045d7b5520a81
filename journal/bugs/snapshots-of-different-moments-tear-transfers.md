# Snapshots of different moments held half of some transfers

Found by independent model-run testing of a7eaf504.

**How it showed.** Each machine was copied a second after the last, under transfers, and all were put back. The accounts held 1,000,296 and not 1,000,000, and `status` showed all up.

**Cause.** Nothing compared the shards. One had commits of which the other had no vote.

**Fix.** A commit records where its other votes are logged, and [a cold start compares](../one-history.md). The shard that lacks one refuses.

**Tests.** `OneHistoryTest`, and the script.
