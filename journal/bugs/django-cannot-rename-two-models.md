# Django could not rename two models on one branch

Found by independent model-run testing of 00c1ba66. The second `RenameModel` gave `0A000`, and so did rolling one back. 0.4.0 ran both.

**Cause.** [A fix](django-renamed-model-loses-its-generic-relations.md) had made the update of a content type an edit. A transaction cannot read a table that it has edited, and a second update could hide a clash of the first.

**Fix.** `ModelRenames` keeps the old and new names that wait for the commit, and lets a query for any other model through. Updates of this table are not judged half way, since Django itself goes on after a clash.

**What stayed.** Renaming one model twice in one migration gave `0A000`, until [a later fix](django-cannot-rename-one-model-twice.md) replaced the set of names.

**Tests.** `MigrationToolsTest.djangoRenamesSeveralModelsInOneMigrationAndOneAgainInTheNext`, and the script of this name.
