# A stacked Django branch showed a content type twice

Found by independent model-run testing of b42ca4f9. Both branches inserted a new model's content type. Once the lower was recorded, the upper showed production's row beside its own, and Django's next lookup failed.

**Cause.** `record-migrations` removes doubles only on the branch that it records.

**Fix.** The command `branch rebase` removes them too, on the branch that it rebases.

**What stays.** The branch shows both rows until then. A double stays if other rows refer to it, since rewriting those could hide from a request that a migration wrote them. It also stays on a paused or locked branch, if the user may not read production, and after a rebase through the API.

**Cost.** That command reads the branch's schema. With Django's tables it also waits for the feed, and logs in to both databases.

**Tests.** `MigrationToolsTest.aStackedBranchRenamesAnotherModelAndShowsEachOnce`, and the script of this name.
