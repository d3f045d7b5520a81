# A granted permission kept a content type doubled

Found by reading, in the project's own records, and seen with Django's `auth`. If a group on the branch had a new model's permission, `record-migrations` left that branch with the permission and its content type twice.

**Cause.** [The command](recording-doubles-a-merged-branchs-content-types.md) kept any own row that a foreign key referred to.

**Fix.** It first points the referring rows at production's copy. They are all the branch's own, since production never had that id. A row stays only if that would break a constraint.

**Test.** `MigrationToolsTest.theContentTypesAndPermissionsThatDjangoInsertedReachProduction`.
