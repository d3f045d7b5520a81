# A restore of large rows killed the node

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A sound backup with rows of 7 MB in its log ended the restoring node with `OutOfMemoryError`, at each start.

**Cause.** All 16 shards fetched, copied and decoded a log file at once. Only the base's pieces had a limit for the node.

**Fix.** Each file is read into [the node's buffers](../pages-on-their-way.md), and stays counted until its rows are written.

**Test.** `BuffersTest` holds the bound. Only the script shows that a restore keeps to it.
