# Tests that emptied every table erased production's history

Found by independent model-run testing of 70dcf0bd. A pull request's tests truncated `alembic_version`. `pull-request.sh merge` deleted production's row, exited 0 and dropped the branch.

**Cause.** `record-migrations` takes each row of production's that the branch lacks for a rollback. Nothing said when it had been deleted.

**Fix.** A request keeps hashes of the migrations that the branch's own writes list and remove (`OwnHistories`). If a history has lost rows since, `merge apply` refuses, while nothing is merged yet, and so does a recording. A history may still gain rows. The hashes are new fields, so this needs version 6.

**Not chosen.** The count of own rows does not change when Alembic's row is deleted. A digest of the table would, but it also changes when a rebase lists another branch's Flyway migration. Refusing any recording that empties a history would refuse the rollback of a first migration.

**A surprise.** The script still failed on the first build with the fix. A new cluster's nodes learned of version 6 only after 10 s.

**Tests.** `DataMigrationTest.aHistoryThatTestsEmptiedIsNeitherMergedNorRecorded`, and the script of this name.
