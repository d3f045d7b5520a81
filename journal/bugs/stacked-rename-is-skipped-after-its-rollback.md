# A stacked rename of a model was skipped after its rollback

Found by independent model-run testing of f45e0d7d, which [brought it](stacked-django-renames-of-different-models-conflict.md). No release has it. Two branches shared a model's rename. Production merged one, and then a rollback of the rename. The other merged without the rename.

**Cause.** The renames that both sides began with counted as shared, and only the two rests were compared with each other.

**Fix.** Neither rest may touch a row of the other side's, so this is a conflict again. No cost.

**Tests.** `MigrationToolsTest.butNotOnceProductionHasTakenTheSharedNameBack`, and the script of this name.
