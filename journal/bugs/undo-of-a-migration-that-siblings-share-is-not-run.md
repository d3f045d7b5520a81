# An undo was not run if the other branch had one more migration

Found by independent model-run testing of b42ca4f9. Two branches shared a migration, and each had another. One of those dropped the shared column. Production listed all three, and kept it.

**Cause.** Nothing says which migration of a merge made an edit. So a branch could be compared with a merge only if it had run all of that merge's migrations.

**Fix.** A branch notes when a transaction takes back an edit of an earlier one, and its merge keeps the note. If two histories overlap and either has the note, the other side may not have what the note names.

**Not taken.** Refusing all such pairs would refuse any two branches on a common lower one.

**Cost.** At first such a pair was [refused for any undo](sibling-is-refused-for-anothers-own-undo.md). Where there is a history table, a branch's DDL lists the effects of its edits twice. Branches and merges gain a field in version 6.

**Tests.** `MigrationToolsTest.norDoesAMigrationThatTheOtherBranchLacks`, and the script of this name.
