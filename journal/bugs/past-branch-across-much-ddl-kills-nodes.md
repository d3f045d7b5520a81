# A branch of the past across much DDL killed nodes

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** One `branch create --at` across 600 `ALTER`s of a table of 600 columns ended production's node and the branch node with `OutOfMemoryError`, until the branch was dropped.

**Cause.** Each change holds its table twice. Every branch shard asked for all changes in one request, which production decoded on its loop, and then logged and kept them all.

**Fix.** The catalog weighs the changes as it reads them, and refuses the time before any shard hears of it if they would not fit in a shard's room for schemas. Shards read the changes eight at a time. Paging alone was no cure, since a branch shard keeps the whole history.

**Test.** The script, which takes about a minute.

**Not done.** A mirror that takes a new seed still asks for all the history that it missed at once.
