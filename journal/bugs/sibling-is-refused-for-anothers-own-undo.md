# A branch was refused for an undo of what it never shared

Found by independent model-run testing of 7003076d, and made by [an earlier fix](undo-of-a-migration-that-siblings-share-is-not-run.md). Two branches shared a migration, and each had more. If one removed a field of its own, or altered a foreign key of its own, which Django drops and adds again, the second to merge was refused.

**Cause.** The note said only that something had been taken back, so any edit that only the other side had counted as undone.

**Fix.** The note has the id and the name of each such object, and the former names of a new one. A branch is refused only for an edit that matches. Django renames indexes and constraints unasked, so they also match by their table.

**Cost.** Such a pair is still refused if one took back an index or a constraint, and the other edits one of that table, or if the two objects have one name. A note of more than 1,000 entries matches everything.

**Tests.** `MigrationToolsTest.aBranchMayTakeBackWhatItNeverShared`, the script of this name and `sibling-that-alters-its-own-foreign-key-is-refused.py`. `butNotASharedColumnUnderAnotherName` holds the refusal.
