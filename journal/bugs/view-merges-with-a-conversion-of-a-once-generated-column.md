# A conversion of a column that had been generated merged under a new view

Found by independent model-run testing of 1149c4f4. The view's answer changed.

**Cause.** [`Meanings.ofViews`](view-merges-with-a-conversion-of-its-column.md) skipped columns that were generated before the change.

**Fix.** It skips those that are generated after it.

**Tests.** The script.
