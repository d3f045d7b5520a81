# An older branch recorded a migration that had done nothing there

Found by independent model-run testing of b42ca4f9. Another branch merged and recorded a `NOT NULL`. On an older branch Django skipped that migration, and ran the next, which dropped it again. Production listed both, and kept the `NOT NULL`.

**Cause.** The feed brings the history's rows, while the branch keeps its schema. An edit that changes nothing on a branch is not merged.

**Fix.** If a branch has missed a recorded merge, a migration session's DDL is also tried on the schema that a rebase would give. If it does more there, it fails with `55000` and names `branch rebase`. So the tool lists nothing.

**Not taken.** Refusing every migration on such a branch would stop all that run side by side, though few undo another's.

**What stays.** Django looks an index up before it drops it, and sends nothing if there is none. Nothing then tells this migration from an unrelated one. `older-branch-keeps-an-index-that-django-drops.py` shows that. DDL on the ordinary URL is not tried twice.

**Cost.** One more diff for each transaction of DDL on such a branch.

**Tests.** `MigrationToolsTest.aMigrationThatNeedsOneWhichTheBranchOnlyListsAsksForARebase`, and the script of this name.
