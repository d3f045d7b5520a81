# RocksDB does not resume after a full disk

From the project's own records. The cause is still unknown, and was not looked for again.

No promise rests on it. A store that has failed a write [goes back to its last flush and replays the log](../damaged-lenders.md), without a peer or a restart. The cost is that
its builds start over. The one new finding nearby, [a drop that was reported as failed](drop-on-a-full-disk-left-a-stale-handle.md), does not explain it.
