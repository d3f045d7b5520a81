# A merged branch could not record its migrations

Found by independent model-run testing of 70dcf0bd. A test's row did not fit what another team had merged, so the branch kept its schema and could not follow its own `UPDATE`. `merge apply` printed no warning, and `record-migrations` advised a rebase that was refused.

**Cause.** The command compares the two histories once the branch has caught up, and this one never would. Only `--json` showed a merged merge's warnings.

**Fix.** From version 6 the catalog gives the keys that a merged branch has written in each history. If the branch needs a rebase, the command lays those rows over production's, which is what the feed would have shown. The warning is printed.

**What stays.** It is still refused for a history without a primary key, with a time in its key, or with over 2,000 own keys on a shard.

**Tests.** `MigrationToolsTest.aBranchThatCannotFollowItsOwnMergeSaysSoAndIsRecorded`, and the script of this name.
