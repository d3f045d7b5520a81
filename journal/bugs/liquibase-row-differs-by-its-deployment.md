# Two runs of one Liquibase changeset passed for two changesets

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** With stacked branches, repeating the first one's recording was refused for good, and a third listed again a changeset that production had rolled back.

**Cause.** A migration was known by all its columns but a list of those that describe the run, and the list lacked `deployment_id`.

**Fix.** Where the tool chooses the key, the key alone is the name. The list, now longer, only decides whether an update of such a row undoes anything.

**Test.** `MigrationToolsTest.aChangesetIsKnownByItsKeyWhicheverDeploymentRanIt`.

**Left.** Kysely's, refinery's and SeaORM's columns for the time of a run were added from reading, and no test runs those tools.
