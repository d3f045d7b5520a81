# An older branch lost an undo after a recording by hand

Found by independent model-run testing of 7003076d. It is [this bug](older-branch-records-a-migration-that-did-nothing.md), where the missed merge was recorded with `migrate --fake`.

**Cause.** The guard ran only once `record-migrations` had told the catalog of a recording.

**Fix.** It runs once the branch has missed any merge that listed a migration.

**Cost.** The rebase is also asked for between such a merge and its recording, so the error [asks for the recording first](rebase-before-a-recording-runs-a-merged-migration-again.md).

**Tests.** `MigrationToolsTest.soDoesOneThatWasRecordedByHand`, and the script of this name.
