# Migrations of one name in two histories were taken for one

Found by reading, in the project's own records. Two tools each had a migration `0001` with the same rewrite. The second branch's request passed, and its rewrite was left out as shared.

**Cause.** The guard joined the hashes of all history tables, and those hold only a migration's name.

**Fix.** It mixes each table's name in as it joins them, so the stored hashes stay as they are.

**Test.** `MigrationToolsTest.migrationsOfOneNameInTwoHistoriesAreNotTakenForOne`.
