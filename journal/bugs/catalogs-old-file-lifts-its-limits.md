# A catalog with an old cluster file lost its limits on schemas

Suspected by independent model-run testing of 70dcf0bd, and then seen.

**How it showed.** Both shard nodes of a cluster with 8 shards were swapped for new ones, and the catalog restarted with the old file. It admitted 700 tables that it had refused before, and production's node ran out of memory.

**Cause.** The limits divide each node's heap by its replicas. The file's nodes held none any more, and the new ones were not in the file.

**Fix.** A node that holds replicas and that the file lacks is taken to be as small as the file's smallest of its kind.

**What stays.** The catalog learns of smaller machines only from the new file, as the manual says.

**Tests.** `PlacementTest.aFileFromBeforeASwapOfMachinesGivesTheSameLimits`, and the script.
