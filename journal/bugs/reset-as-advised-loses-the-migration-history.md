# A reset that the product advised lost the migration's record

Found by independent model-run testing of 03e44ccd.

**How it showed.** The refusal of a backfill offered `branch reset`. That kept the new column and discarded the tool's row. The merge said nothing, and
`record-migrations` said "Already up to date".

**Cause.** All knowledge that a tool had run came from the branch's own rows.

**Fix.** The refusal does not offer a reset to a branch that has history. A reset of a branch with unmerged edits first notes in the catalog which history
tables have own rows. Until they have some again, the merge warns and lists them in `migration_tables`, and `record-migrations` exits 3. The branch's definition and
the merge's review each gain a trailing field. A warning for every merge without history rows would have needed no state, but would also meet all DDL written by hand.

**Test.** `MigrationToolsTest.aResetOfTheHistoryIsNotAdvisedAndNeverPassesForUpToDate`.

**Left.** A reset of a table that only `--table` names goes unnoticed. One after the merge [came later](reset-after-the-merge-loses-the-migration-history.md).
