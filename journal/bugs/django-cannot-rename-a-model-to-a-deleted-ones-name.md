# Django could not rename a model to a deleted one's name

Found by independent model-run testing of 85347c78. `DeleteModel` leaves its content type. A later `RenameModel` to that name failed at its commit with `23505`. 0.4.0 ran it.

**Cause.** Django expects that error from its `UPDATE`, inside a savepoint, and goes on. As an edit, the update was checked only at the commit.

**Fix.** The gateway first looks for a content type of that name, as the waiting renames leave them, and fails the statement.

**Tests.** `MigrationToolsTest.djangoRenamesSeveralModelsInOneMigrationAndOneAgainInTheNext`, and the script of this name.
