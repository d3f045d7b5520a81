# A migration that a branch had undone erased another branch's record of it

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** A branch ran `tax` and undid it. Another ran it, and was merged and recorded. Recording the first then deleted `tax` from production's history, though the column stayed.

**Cause.** The first branch's own delete hid the row that came later, and a hidden row was taken for a rollback.

**Fix.** A recording is refused if it changes a row that was recorded from another branch's merge since this branch was created. Alembic and golang-migrate delete the former version at every step, so for them only the new row counts.

**Test.** `MigrationToolsTest.whatProductionHasUndoneIsNotRecordedAgainWhereTheKeyIsTheName`.

**Along the way.** The first form also refused stacked branches with Flyway, whose shared row differs only in the time of its run.

**Left.** A row that reached production by hand is not known. A branch that is rebased, and then really rolls that migration back, is refused too.
