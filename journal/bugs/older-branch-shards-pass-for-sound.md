# Branch shards that were put back from older copies passed for sound

Found by independent model-run testing of b66318f8.

**How it showed.** The branch cluster was put back from a copy that lacked a branch's DDL. `branch list` called the branch live with no problem, its diff had a column that its queries lacked, and new DDL failed with a message about versions.

**Cause.** The catalog looked only for branch shards that were ahead of it.

**Fix.** `branch list` and `branch status` compare each shard's version with the one that the catalog had recorded before it asked, and name the loss and the remedies. The catalog's edits are whole, so an approved merge can still be applied, as for a branch that is lost altogether.

Lost own writes leave no trace to compare. A lost pause [is reported too](pause-lost-by-a-restore-is-not-reported.md), until a new leader of the catalog takes it for a forgotten resume and shows the branch as live, which it is.

**Test.** `RestoreTest.aBranchWhoseEditItsShardHasLostIsReported`.
