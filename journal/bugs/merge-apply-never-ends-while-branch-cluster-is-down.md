# `merge apply` never ended while the branch cluster was down

**Found by:** The project's own records.

**How it showed.** Production had the new schema, and the command waited for as long as the branch cluster stayed down. A deploy that ran it hung with its migration done.

**Cause.** The command follows a merge until it is `settled`, which includes the branch taking production's schema.

**Fix.** `ApiClient.awaitMerge` also returns once the merge is `merged` and has been `stalled` for 10 s. The command exits 0, and says what the branch waits for.

**Test.** `EndlessWaitsTest.applyEndsOnceProductionIsMergedThoughTheBranchClusterIsDown`.

**Along the way.** Making `settled` true instead would have been less code, but programs take it to mean that the branch has the schema. An exit code of failure would make a script run a merge again that is done.
