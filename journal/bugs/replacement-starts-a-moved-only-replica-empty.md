# A replacement started a moved only replica empty

Found by model-run testing of moves, before 0.4.0.

**How it showed.** With one replica, a shard moved to an added node, and that machine was replaced. The new one started, and led an empty shard. Queries failed, since that shard knew no schema.

**Cause.** The guard asked the cluster file what the node holds.

**Fix.** It asks again once the node has the layout. The folder has a label by then, so that check looks for each shard's own folder, or a second start would pass.
The first check stays, since it refuses before the new machine has announced itself and shut the old one out.

**Test.** `regressions/replicas/replacing-a-moved-only-replica-empties-its-shard.py`.
