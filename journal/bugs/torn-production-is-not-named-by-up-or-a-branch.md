# A live branch showed a torn production in silence, and `up` hung

Found by model-run testing of [one history](../one-history.md).

**How it showed.** One production shard and the branch cluster were put back from copies. Production refused, but a live branch showed half of an `UPDATE`, and `branch list` named no problem.
`up` either said that all was up, or waited on a catalog that would never be ready, by whether the catalog had looked yet.

**Cause.** A branch's report asked only the branch cluster, whose mirror was a true copy of each shard. `up` took the catalog's refusal for a start that had not ended.

**Fix.** The report of a branch that is fed names production's refusal. `up` waits only until the catalog has caught up, and prints what is wrong.
At first the branch still answered, as a way to look at what the refusing shard holds. It [now refuses](live-branch-shows-half-of-a-torn-commit.md).

**Test.** The script.
