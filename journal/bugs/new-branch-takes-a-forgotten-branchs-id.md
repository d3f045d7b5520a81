# A new branch took the id of a forgotten one

Found by independent model-run testing of a7eaf504.

**How it showed.** Production and the catalog were put back, and a branch was created while the branch cluster was down. The command never ended, and dropping that branch destroyed one that the catalog had forgotten.

**Cause.** The id was a plain count, which the restore had taken back.

**Fix.** It [carries its history](../one-history.md). No order goes to the branch cluster before all its shards have said how far they are.

**Tests.** `RestoreTest.aNewBranchIsNotTakenForOneThatTheCatalogHasForgotten`, and the script.
