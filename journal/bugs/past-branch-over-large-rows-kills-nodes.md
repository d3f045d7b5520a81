# A branch of the past over large rows killed the branch node

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `branch create --at` a time before 24 rows of 7 MB were updated ended the branch node with `OutOfMemoryError`.

**Cause.** Every shard held a page of the log, its decoded rows and the command that undoes them, all at once.

**Fix.** Each page is read into [the node's buffers](../pages-on-their-way.md). A large one stays counted until its command is applied.

**Test.** `BuffersTest` holds the bound. Only the script shows that the way back keeps to it.
