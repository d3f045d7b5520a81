# A dropped branch came back with older copies of its shards, and could not be dropped

Found by independent model-run testing of 3419548c, together with [the lost pause](pause-lost-by-a-restore-is-not-reported.md).

**How it showed.** The branch answered queries, was fed and kept its disk, but `branch list` did not have it.

**Cause.** Nothing looked for branches that only the shards have.

**Fix.** The catalog's leader does so every 5 s, and lists them like [those that it has forgotten](branch-cluster-outlives-a-restore.md). It does not drop them unasked, as the finder's script first required:
a catalog that was itself put back cannot tell a branch that it dropped from one that it never knew, whose own rows may still be wanted.

**Tests.** `RestoreTest.aDroppedBranchThatItsShardsHaveAgainIsListedSoThatItCanBeDropped`, and the script.
