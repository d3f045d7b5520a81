# A migration of two stacked branches was listed twice

Found by independent model-run testing of 03e44ccd.

**How it showed.** Production's `knex_migrations` listed a shared migration twice. A rollback then divided the prices by 100 twice.

**Cause.** A migration was known by all its columns but the serial one, and those include the time of the run. The merged branch also showed two rows, its own
and production's copy.

**Fix.** `MigrationNames` leaves out the columns that describe the run, in any table that has a usual column for the name. A list of only the name columns
would have been shorter, but would take two modules' "version 1" for one migration. Once production's copy has reached the branch, the branch's own row is deleted there.
That is done only for serial keys: with any other key the deletion would hide a row of production, and the next recording would delete it.
It costs one more wait for the feed.

**Test.** `MigrationToolsTest.stackedBranchesListTheMigrationsThatTheyShareOnce`, with Knex, Django and Flyway. Its first form let both branches create a table that the
upper one then altered, which is a conflict and never reached the recording. `knexRollsStackedReleasesBackOneByOneAndEachMigrationOnce` runs the real `migrate:rollback`: the upper branch's own
migration is a later batch than the shared one, so it takes two.

**Left.** Rows that are doubled already stay. Until it is recorded, the upper branch shows its own row beside the one that the lower branch recorded.
