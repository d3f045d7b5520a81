# Two releases side by side

**The problem.** A node demanded its own protocol number of every peer, and relabelled its folder at start. So an upgrade stopped all nodes, which held writes for 82 s in a trial, and had no way back.

**One number.** A flag for each feature was considered. Its combinations cannot all be tested, and nobody needs half of a release. The codec already lets old code read a record whose new fields are null, so a gate only has to say when they may be filled.

**Where the step is logged.** An entry in every shard's log would let a state machine ask for the version. But the stored state would then differ by when a replica asks, unless snapshots, seeds and saved transactions all carried the number,
and gateways have no log. So the catalog logs it, each process learns it, and only proposers ask. What replicas must do differently travels as a command, as the branch shards' rules already did.

**Two steps.** With one, a node could go back between answering the check and hearing the decision, and then meet an entry that it cannot read. So the version is first bound in every label, and used after that.
A node that slips back in between holds the upgrade at `finishing`, and nothing unreadable exists yet. The price is that finishing needs every node.

**Empty disks.** A new folder cannot know whether its cluster is new or in the middle of an upgrade, so it starts at the oldest version. It would then take new entries under an old label until the catalog reached it.
So the greeting carries the bound version, and the label is written before the first message. A branch node's word does not count for production.

**Not measured.** The slowest write during an upgrade at peak load. It is that of a rolling restart, since finishing holds no write.
