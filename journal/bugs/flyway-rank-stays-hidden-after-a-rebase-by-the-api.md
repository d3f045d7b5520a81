# Flyway's rank stays hidden after a rebase by the API

What is left of [an own rank that hides another migration](own-flyway-rank-hides-another-migration.md).

**How it shows.** The console, the API or a merge rebases the branch, or its user lacks the role `application`, or the other migration is recorded only after the rebase. The branch then lacks that row until the next `branch rebase`, which may have nothing else to do.

**Cause.** The command line adds the row, and has to read production to see it.

**Tried.** That fix was built as an SQL client, and reaches no further. The catalog could serve every rebase, but shards take statements only from gateways, on purpose. A shard alone cannot add the row, since the next free rank may belong to another.

**Fix.** It is a task in the branch's queue, made in the catalog's write that ends any rebase or notes a recording, so it outlives a failover. The branch shards give the rows that they show and those that they hide, and the catalog hands the missing row to the shard of the next rank.
That needs no statement and no login. A rebase and `branch wait` return only after it. The command line's copy is gone.

**Test.** `MigrationToolsTest.everyKindOfRebaseListsTheMigrationThatFlywaysRankHid`.
