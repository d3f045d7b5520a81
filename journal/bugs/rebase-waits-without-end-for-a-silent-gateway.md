# A rebase waited without end for a silent gateway

**Found by:** Independent model-run testing of the fix to [Flyway's hidden rank](own-flyway-rank-hides-another-migration.md).

**How it showed.** With Flyway's table in the schema and a gateway that did not answer, `branch rebase` never returned, though the rebase was done.

**Cause.** Its SQL connections had no timeout.

**Fix.** A login or a statement gets 15 s. The command then says that the history may lack a row, and succeeds.

**Test.** The script of this name, which `./check` runs.
