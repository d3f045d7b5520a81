# One Django migration could not rename a model twice

Found by an independent model-run reading of [the fix for two models](django-cannot-rename-two-models.md). A migration that swapped two models' names through a third got `0A000`. 0.4.0 ran it.

**Cause.** The update of a content type waits for the commit, and no read saw it. `ModelRenames` therefore refused a lookup of a name that a waiting rename had given or taken.

**Fix.** Wherever a query reads `django_content_type`, the binder gives `model` a `CASE` with each renamed id's newest name. The renames are taken from the transaction's waiting statements, so they follow a rollback to a savepoint. The set of old and new names is gone.

**A first fix** rewrote only a query of that table alone, into one of a subquery. Joins, subqueries, `FOR UPDATE` and `GROUP BY id` then failed, which 0.4.0 ran.

**Tests.** The script of this name, which now also merges the swap, and `MigrationToolsTest.djangoRenamesSeveralModelsInOneMigrationAndOneAgainInTheNext`. That test had expected the refusal, and now expects the rows.
