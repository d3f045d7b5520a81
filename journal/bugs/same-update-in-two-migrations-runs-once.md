# The same update in two migrations ran once

Found by independent model-run testing of 70dcf0bd. Two branches each had a migration of their own with `SET price = price + 5`. Both were merged and recorded, and the price rose by 5.

**Cause.** The three-way merge leaves out an edit that production has made too, as stacked branches need. Nothing asked whether it came from the same migration.

**Fix.** `EqualRewrites` finds the merge for whose sake a rewrite is left out, and compares [the migrations that the two list](tests-that-empty-tables-erase-productions-history.md). One must have run all of the other's that no earlier merge brought. Otherwise the request, the merge at its turn and a rebase are refused. A rebase counts since it would drop the edit unseen. Both requests must have been made under version 6.

**What stays.** Nothing says which of a branch's migrations made an edit. So two branches that share an unmerged migration with an update, and each have another, are refused too; a new branch gets past that. Branches without a history are taken to share the edit. A rebase that is planned anew because production overtook it does not compare again.

**Tests.** `DataMigrationTest.equalUpdatesAreOneOnlyIfTheirMigrationsAre`, and the script of this name.
