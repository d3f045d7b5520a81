# Replacing the only replica started its shards again, empty

Found by independent model-run testing of 03e44ccd.

**How it showed.** With one replica, `config replace` and a start on an empty disk both succeeded, and `status` was all up.

**Cause.** An empty group of one starts at once, and cannot know that it is not new.

**Fix.** A node of a later generation knows it. It refuses an empty folder for a shard or catalog that has no other replica, unless it has `--accept-data-loss`
for each. `config replace` itself still works, since it is the only way to revoke such a node.

**Test.** `PlacementTest.aNewMachineDoesNotStartTheOnlyReplicaEmpty`.

**Left open.** If all three replicas are replaced and started empty together, they still found an empty shard.
