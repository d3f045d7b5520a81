# One production row killed a branch's node, at every start

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A branch converted a text column to jsonb, and production inserted 7.6 MB of small objects. Or a branch had 60 indexes on a column that got such a value.

**Cause.** The feed derives rows and entries inside a log entry, so what it cannot hold is replayed. The jsonb tree took thirty times its text, and an index entry had no limit.

**Fix.** Large jsonb is [a view of its text](large-values-kill-production-nodes.md), so the row converts. An entry of a new index may take 128 KB: a write past that gets `54000`, and a production row under a branch's index is a misfit. Each part of an index records the limit, and older indexes have none, because an entry is deleted by computing it again and must never start to fail.

**Test.** `LargeJsonTest`, `ShardLimitsTest.anIndexEntryHasALimitAndOnABranchALongerOneIsAMisfit`, and the script in both forms.

**Along the way.** I first tried to do without a limit on entries. With 60 indexes the node still died, and I did not find which copies filled it. So a branch with that many indexes from an earlier release is still open to it.
