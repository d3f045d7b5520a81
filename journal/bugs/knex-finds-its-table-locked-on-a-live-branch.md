# Knex found its table locked on a live branch

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Once Knex had run on production, it said "Migration table is already locked" on branches on which it had run before.

**Cause.** Knex inserts a row into `knex_migrations_lock` if it finds none, and needs its update to change exactly one. A merge brings production the table without the row, so each branch made its own, and later got production's beside it.

**Fix.** The first recording of Knex's history gives production the row, and deletes the recorded branch's own.

**Test.** `MigrationToolsTest.aToolMigratesBranchesAndThenFindsNothingToDo` runs each tool on a live branch again after production.

**Left.** A history that was first recorded by an older release gets no row, since that would lock every live branch at once. `knex migrate:unlock` cures a branch.
