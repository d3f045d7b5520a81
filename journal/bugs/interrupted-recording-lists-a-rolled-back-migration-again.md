# An interrupted recording listed a rolled-back migration again

Found by independent model-run testing of 70dcf0bd. `record-migrations` was killed just after its commit. The migration was rolled back on production, and the repeated command listed it again.

**Cause.** The catalog heard of a recording only after its commit.

**Fix.** From version 6 it is also told just before the commit, once the statements have run, and again if the commit is rolled back. If production later lacks what was announced, the command exits 3 and lists the statements.

**A first fix** announced before the statements, which may wait for locks, and took missing rows for an early death while production's schema was unchanged. So a rollback that changed no schema went unnoticed.

**Cost.** A command that dies in the one round trip between the note and its commit cannot be repeated: its statements are run by hand. Only a table in production could tell the two cases apart, and every user would get it.

**Tests.** `MigrationToolsTest.aRecordingThatDiedIsRepeatedUnlessItMayHaveBeenRolledBack`, and the script of this name.
