# A reset after a cancelled request lost a merge's history unnoticed

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** A merge was not yet recorded. A later request was cancelled and the branch reset. `record-migrations` said that all was up to date.

**Cause.** The loss was noted on, and read from, the branch's latest merge alone. A later merge hid it as well.

**Fix.** A reset notes the loss on each unrecorded merge that went with rows of the table, and a recording looks at all the branch's merges.

**Test.** `MigrationToolsTest.aResetIsNoticedAfterLaterRequestsAndInATableOfAnyName`.

**Cost.** Such a branch's later recordings are refused too, and list their statements.
