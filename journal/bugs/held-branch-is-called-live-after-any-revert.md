# A held branch was called live after any revert

**Found by:** Independent model-run testing of 3419548c.

**How it showed.** Some merge had been reverted. A later one dropped a column of a branch's key, which holds it. It said `live` with no problem while it served stale rows for good, and `branch wait` never ended.

**Cause.** A shard may report a hold that a revert is about to end, so the catalog set its word aside after any revert, unless a rewrite was left. It knew none of the other reasons to hold.

**Fix.** A shard's report says which version of production's schema its mirror has. Its word is set aside only while it has yet to see a revert.

**Test.** The script of this name, which `./check` runs.
