# Recurring large commits starved a swap

**Found by:** The project's own records, which had only reasoned it.

**How it showed.** With 24 clients updating 12,000 rows each, again and again, on twelve shards, `merge apply` of a new column on another table still waited after 60 s and 630 commits.

**Cause.** No swap or cut may fall inside a drain, so each needs a moment in which no shard drains. A shard left a gap of 250 ms after its own drains, but the shards' gaps did not meet. Nothing bounded the wait.

**Fix.** While a swap or a cut waits, the catalog asks all shards at once to make way (`StagingRests`): each large transaction then rests 250 ms before each piece. That replaces the gap.
After 10 minutes without a moment, the command ends and names the shard. A merge is then `blocked`, and keeps what it has built.

**Test.** `SwitchProtocolTest.aLargeTransactionRestsOnlyWhileItIsAskedToMakeWay`, and `EndlessWaitsTest`. A first version timed the pieces, and on a busy machine passed without the fix.

In three alternating runs of the script on a quiet machine of 32 cores:

| | before | after |
| --- | --- | --- |
| `branch create`, s | over 60, each time | 1.4, 1.7, 1.4 |
| `merge apply`, s | 3.0, 56, over 60 | 1.9, 24, 1.3 |

**Along the way.** The rests are not always enough. On a machine with six times more work than cores, where a drain took longer than all of a transaction's rests, the script still waited after 60 s; such a wait now ends only with the error.
Holding large commits until every drain is over would always work, but it blocks writes for as long as the longest drain, which the first promise forbids.
Review found that it first asked after every miss, which slowed bulk jobs for nothing beside a slow shard. It now asks only when a shard says that a commit is in the way.
