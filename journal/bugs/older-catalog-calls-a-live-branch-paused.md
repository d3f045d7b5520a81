# An older catalog called a live branch paused

Found by independent model-run testing of the fix for forgotten edits.

**How it showed.** The catalog was put back from a copy made before a `branch resume`. `branch pause` then exited 0 and did nothing, and the branch went on moving.

**Cause.** A resume changes no version, and production never hears of it.

**Fix.** When a new leader looks at the branch shards, it takes a branch for live again if they feed it and no command can have resumed it meanwhile. Nothing is lost, so the
branch is not marked as forgotten.

**Test.** `RestoreTest.aResumeThatTheCatalogHasForgottenIsLearnedFromTheShards`.
