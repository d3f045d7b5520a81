# Permissions that a Django migration inserted stayed on the branch

Found in the project's own records, as what [an earlier fix](django-renamed-model-loses-its-generic-relations.md) had left, and shown by independent model-run testing of 00c1ba66. The migration was recorded, and production never got its permission.

**Cause.** Inserts into `django_content_type` and `auth_permission` are exempt from the guards, since every `migrate` ends with some. Nothing tells a data migration's from those.

**Fix.** Whenever `record-migrations` changes Django's history, it inserts in the same transaction the content types and permissions that the branch has and production lacks. They are matched by name, and get new ids.

**Not chosen.** Refusing inserts that a row of history follows would fail a second `migrate` on one branch.

**What stays.** One that a test has committed on the branch is copied too. It is granted to nobody, and `--dry-run` shows it.

**Tests.** `MigrationToolsTest.theContentTypesAndPermissionsThatDjangoInsertedReachProduction`, and the script of this name.
