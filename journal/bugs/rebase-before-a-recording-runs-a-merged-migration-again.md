# A rebase before a recording ran a merged migration again

Found by independent model-run testing of f45e0d7d, which made it. A branch removed a field, added it again, and merged. Before that was recorded, an older branch's migration failed with `55000` and the advice to rebase. Django then ran both migrations again, and the second merge erased production's values.

**Cause.** [A fix](older-branch-loses-an-undo-after-a-recording-by-hand.md) let the guard fire before a recording, when a rebase brings the edits without the history.

**Fix.** The error names each missed merge that lists migrations and is not recorded, and says to record it before the rebase.

**What stays.** The catalog hears nothing of a recording by hand, so the error asks for that one too. The rebase itself is [not refused](new-branch-before-a-recording-runs-a-merged-migration-again.md).

**Tests.** `MigrationToolsTest.aMergeIsRecordedBeforeItsMigrationsCouldRunAgain`, and the script of this name.
