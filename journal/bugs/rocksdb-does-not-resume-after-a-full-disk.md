# RocksDB did not resume after a full disk

From the project's own records: [seen once](../damaged-lenders.md), and worked round by going back to the last flush. It was looked for again, and **could not be repeated**. Nothing was changed.

**What was tried.** RocksDB 11.8.1 ran on a small file system that was filled and then freed, in 15 runs. They used its defaults and the store's own settings, and failed in a flush, a compaction, the manifest, the drop of a family, and with too little room coming back at first.
Each took writes again within 5 s, which is how often RocksDB looks for room.

**Why the store still goes back.** It counts as stopped from RocksDB's first background error on, so a replica never waits for that look. Waiting would cost up to 5 s of writes, and would save little: a build that writes to a full disk has failed by itself, and starts over
in any case. Only one that wrote nothing meanwhile, such as a paused one, loses its work to going back. The manual says that builds start over.

**Script.** The one of this name fills the only replica's disk under a merge. RocksDB meets the full disk, writes work again without a restart, and the merge is refused with the reason and can be applied again.
