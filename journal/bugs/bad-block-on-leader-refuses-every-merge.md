# A bad block on the leader refused every merge of its table

Found by independent model-run testing of 03e44ccd.

**How it showed.** Four of four merges were refused, and the replica stayed leader and kept the block.

**Cause.** The builder kept only the message of a failure. The purger and the sweeper only logged theirs.

**Fix.** Background work that meets damage puts the store under suspicion, and the replica then reads its files through. It is not condemned at once, because a
build also reports damage in its own scratch files and in its own result, which another try mends and a peer would not. The merge that met the block may still
be refused. The next one runs on a sound leader.

**Test.** `DamagedFilesTest.aLeaderWhoseBuildMeetsABadBlockIsRepaired`.
