# `branch create` never ended after production and the catalog were put back

Found by independent model-run testing of 3419548c.

Branches had been made and dropped since the copy, so the branch shards ignored the catalog's lower steps. The cause, the fix and the tests are those of [the branch cluster that outlives a restore](branch-cluster-outlives-a-restore.md).
