# Production got other random values than the branch showed

Found by independent model-run testing of 03e44ccd. A branch added a column with `DEFAULT gen_random_uuid()`. Another branch converted a key column from `integer` to `text`, and merged first. The first branch's merge then gave every row another UUID.

**Cause.** A random fill is a hash of the row's key. `merge/Replay` repeats the fill on production's table, and where a key column had been converted it took production's key, whose bytes differ.

**Fix.** It works the old key out backwards, as a revert does (`Preimages`). A row that has no way back, such as one inserted since under the key `'x'`, takes production's key under another seed (`Expr.OnError`). Without that fallback, such a row would block the merge.

A conflict would also have kept the promise. But verdicts are symmetric, so no branch could have converted a key after any merge of a random column.

**What stays.** After a rewrite with no way back, such as `lower(k)`, the old key is lost, and [the branch must be rebased](random-fill-differs-after-a-key-is-rewritten.md).

**Test.** `RandomFillsTest`.
