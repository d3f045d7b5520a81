# A stacked undo was still recorded, but not run

Found by independent model-run testing of 7409b1c0. [The first guard](stacked-migration-that-drops-is-recorded-but-not-run.md) missed a later migration that also edited the same column, renamed the table, or did nothing else.

**Cause.** It passed any object that the branch had edited, matched statements by their text, and was not asked by `record-migrations`, which needs no merge after an empty diff.

**Fix.** It passes only the branch's own statements. If production has changed nothing else, any column name that the branch would gain counts. A recording asks too.

**Failed tries.** Counting every gained statement refused ordinary stacked branches, since an index, view or default that both made is made again under production's ids. So did counting every gained edit of a column, and every `ADD COLUMN`.

**What stayed.** An undo beside a rename, until [a later fix](stacked-undo-beside-a-rename-is-not-run.md) replaced this one.

**Tests.** `MigrationToolsTest.norIsItRecorded`, and the script of this name.
