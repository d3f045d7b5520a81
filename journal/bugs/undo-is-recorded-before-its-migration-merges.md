# An undo was recorded before its migration merged

Found in the project's own records, by reading. A stacked branch undid all of the lower one's migration, so it had nothing to merge, and was recorded. The lower one could then merge an edit whose undo counted as run.

**Cause.** A branch is compared with earlier merges, and such a recording leaves none.

**Fix.** The recording of a branch with no edits is refused while another branch, which lists one of its migrations, has an edit that it [took back](sibling-is-refused-for-anothers-own-undo.md).

**What stays.** By reading, an undo in the same transaction as its edit leaves no note. Nor is a lower branch seen that is migrated only after the recording, but its tool then skips that migration.

**Cost.** Such a recording asks the shards for the history of each branch whose edits match.

**Test.** `MigrationToolsTest.anUndoIsNotRecordedWhileItsMigrationMayYetBeMerged`.
