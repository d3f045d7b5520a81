# Recording one branch deleted another's migrations

Found by independent model-run testing of 03e44ccd.

**How it showed.** Two branches each created the tool's history table. The second kept its own schema after its merge, because a test row broke the first
one's check. Recording it deleted the first one's row from production, and exited 0.

**Cause.** The tables were paired by name, and a row that the branch lacked was taken as deleted there. That holds only for a table that is fed from
production's. This one was the branch's own.

**Fix.** The diff tells whether a table is in the branch's base and still in production. If not, the branch is taken to show all of production's rows
beside its own, so nothing is deleted. The tools that keep one version go through their usual rules: golang-migrate's highest wins, and Alembic is refused.

**Test.** `MigrationToolsTest.aHistoryTableThatIsTheBranchsOwnDeletesNothing`.
