# A recording doubled a merged branch's content types

Found by independent model-run testing of 85347c78. After `record-migrations` the branch had a new model's content type twice, and Django's next lookup of it failed.

**Cause.** Production got the rows under new ids, and the feed brought them back beside the branch's own.

**Fix.** The command deletes the branch's own permissions and content types once production's have arrived, as it does for the history. One that another own row refers to [stayed at first](granted-permission-keeps-a-doubled-content-type.md).

**Tests.** `MigrationToolsTest.theContentTypesAndPermissionsThatDjangoInsertedReachProduction`, and the script of this name.
