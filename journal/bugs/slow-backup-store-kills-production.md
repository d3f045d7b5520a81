# A slow store killed production

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A backup that caught up on a slow S3 store ended a node with 32 shards with `OutOfMemoryError`, with no client at work.

**Cause.** Each shard sends on its own thread, and holds about five copies of a file for the whole upload. Nothing bounded their sum.

**Fix.** The log's files and the base's pieces are read into [the node's buffers](../pages-on-their-way.md), and stay counted until they are saved.

**Test.** `BuffersTest` holds the bound. Only the script shows that the senders keep to it.
