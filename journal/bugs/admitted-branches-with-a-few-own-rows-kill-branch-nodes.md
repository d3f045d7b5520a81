# A few own rows in each admitted branch filled the branch node's heap

Found by independent model-run testing of 9256e403.

## How it showed

56 branches of 100 tables were admitted on 768MB with 4 shards. Each got 8 rows in every table. At about the 39th, all branches gave `57P03`.

## Cause

The first write to a table compiles its rules, a plan, and a follower for each index: 5.5 KB for each branch and shard. Followers had no bound. Rules and plans had one for each shard,
whatever the heap and the number of shards, and a plan's weight left out the rules that it kept alive.

## Fix

All three live in `CompiledPool`, which takes at most a sixteenth of the heap for the whole process. What it drops is compiled again at the next use. A follower's weight
includes the largest row that it has handled, since it keeps a buffer of that size. Production's nodes had the same caches, and use the same pool.

A node whose busy plans and tables do not fit in the pool compiles more often. That cost was not measured.

## Tests

`CompiledPoolTest`, `ManyTreesTest.aFollowerGivesWayToOtherCompiledThingsAndStillFollows`, `TableRulesTest.aShardKeepsRulesOnlyWhileItsNodeHasRoom`, and the script of this name.
