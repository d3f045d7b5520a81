# anabranch_last_commit() gave the commit before

**Found by:** Independent model-run testing of 7986ff5f.

**How it showed.** A shard was away for 20 s just after a commit of rows with DDL. The function then gave the positions of an earlier commit.

**Cause.** Shards that did not answer were left out, and an empty list left the old one standing.

**Fix.** If a shard's position is missing, the function asks for it again. A first attempt gave an error in its place, though the shard remembers the answer for 10 minutes.

**Test.** The script `last-commit-gives-the-positions-of-the-commit-before.py` in `regressions/`.
