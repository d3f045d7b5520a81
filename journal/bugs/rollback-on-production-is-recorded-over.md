# A rollback on production was recorded over

Found by independent model-run testing of 70dcf0bd. golang-migrate rolled version 2 back on production. Recording a branch's version 3 then made 2 count as run.

**Cause.** Rollbacks were known only from other branches' recordings.

**Fix.** The shards report the numbered versions that the branch replaced. Production was at each of them once, so the recording refuses to pass over one, unless the branch recorded that rollback itself. This needs version 6.

**Tests.** `DataMigrationTest.aVersionThatProductionRolledBackItselfIsNotPassedOver`, and the script of this name.
