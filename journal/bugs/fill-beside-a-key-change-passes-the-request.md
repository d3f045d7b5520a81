# A fill passed the request if its row got another key

Found by independent model-run testing of 70dcf0bd. A branch added a column, moved a row to another key and filled the column there. The request passed, and production got NULL.

**Cause.** A fill was noticed only under a key that production had.

**Fix.** [Any written row now counts](script-merges-its-rename-without-its-update.md).

**Tests.** A case of `DataMigrationTest.aMigrationsRowsAreRefusedAndShownInTheDiff`, and the script of this name.
