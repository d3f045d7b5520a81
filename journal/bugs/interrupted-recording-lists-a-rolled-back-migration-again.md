# An interrupted recording listed a rolled-back migration again

Found by independent model-run testing of 70dcf0bd. `record-migrations` was killed just after its commit. The migration was rolled back on production, and the repeated command listed it again.

**Cause.** The catalog heard of a recording only after its commit.

**Fix.** From version 6 it is also told beforehand, and again if a statement fails. If production later lacks what was announced, that either never committed or was rolled back. It counts as the first while production's schema is as it was, and otherwise the command exits 3.

**Not chosen.** Refusing in both cases would fail every repeat of a command that died early. Only a table in production could tell them apart for sure, and every user would get it.

**What stays.** After such a death, a rollback that changes no schema goes unnoticed.

**Tests.** `MigrationToolsTest.aRecordingThatDiedIsRepeatedUnlessItMayHaveBeenRolledBack`, and the script of this name.
