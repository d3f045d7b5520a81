# Mixed builds merged a migration without its rows

Found by independent model-run testing of d948bad2. With a branch node on this release and the catalog on 0.4.0, a branch added a column and filled it row by row. The request passed, and production got NULL.

**Cause.** [The end of the guess](script-merges-its-rename-without-its-update.md) took away the shards' note of filled columns, on which the older catalog depends. We had seen that, and wrongly left it as a caveat.

**Fix.** A request of the form before version 6 is told that every added or rewritten column of a written table was filled. So until `upgrade finish`, a refusal may name a column that no row changed.

**A sibling.** A reader of the change saw that a reset now remembered more tables, ungated, so old and new replicas would have stored different records. The plan's anchor now says which rule applies.

**What stays.** The stored note cannot be kept as it was, since making it is the read that ended followers. If branch nodes go back to 0.4.0, they do not know of a fill by key that was made meanwhile.

**Tests.** `StoredBranchesTest.aCatalogOfTheLastReleaseIsToldThatAnyRowFilledANewColumn`, and a script of this name. The script went when 0.6.0 stopped working beside 0.4.0.
