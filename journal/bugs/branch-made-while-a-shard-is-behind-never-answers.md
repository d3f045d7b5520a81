# A branch that was made while a production shard was behind never answered

Found by independent model-run testing of 3419548c.

**How it showed.** One shard was put back from before a merge. `branch create` exited 0, and every query on the branch got `40001`, also once production was mended.

**Cause.** The catalog recorded its own version of the schema for the branch, and did not look at what the shards had started from.

**Fix.** It compares the two after the cut. If a shard is behind, the command is refused and the branch is dropped.

**Tests.** `RestoreTest.noBranchStartsFromAShardThatIsBehind`, and the script.
