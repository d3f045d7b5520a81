# Pages on their way

Backups, restores and branches of the past each bounded what one shard holds, and all of a node's shards ran them at once. Four bugs came of that.

They now read through `Buffers`, of which a node has one. It lends an eighth of the heap, counts each page five times for its copies, and serves shards in order.

**Why not reserve first.** A page's size is unknown until it is read, and ranges from bytes to tens of megabytes. Reserving the largest would let one upload run at a time. So a reader waits until there is any room, and is charged what it found.
The overdraft is bounded because only one reader for each 512 MB of heap reads at once. Uploads and replays, which take longest, still run side by side.

**Why not the transactions' account.** That one refuses, and this one waits. In one pool, a slow store would give clients `53200`, and a backup promises to hold up no write.

**The cost.** On a small node, a restore fetches its log's files one at a time, and a branch of the past reads its pages so.
