# A paused branch's rebase counted some own writes twice

Found by independent model-run testing of the fix to [a paused rebase](paused-rebase-loses-a-delete-at-the-resume.md).

**How it showed.** A paused branch had deleted 10 rows, whose new key production changed before the rebase. Afterwards `own_rows` was 20, and the limit on own writes went by that. The rows that it showed were right.

**Cause.** The count was that of the tree of holds, which has such a row under both of its keys until the next move or a reset.

**Fix.** Such a tree has one more entry, which counts the keys that only one side holds, and changes in the same batch as they do. Neither side holds that entry, so every reader already skips it.
`own_rows` and the limit leave the other side's keys out. The size of a move still goes by the whole tree.

**Test.** `OwnWriteHoldsTest.aRowThatIsHeldUnderTwoKeysCountsOnce`.

**Along the way.** The entry first had the empty key. That is stored as exactly the upper bound of the tree before it, which nothing else does, so it now has the key NULL.
A scan at each count would have run on the shard's loop, for the limit.
