# A deleted row came back if a rebuilding branch had DDL under way

**Found by:** Reading the fix to [a branch that was already rebuilding](deleted-row-returns-if-the-branch-was-already-rebuilding.md), which came of independent model-run testing of 3419548c.

**How it showed.** As there, but the branch had an `ALTER TABLE` of a third table under way.

**Cause.** The feed did not wait for a branch with a pending switch, lest each wait for the other, nor for a failed build.

**Fix.** It waits for both. A rebuild needs nothing of the feed, and starts again if it fails. Where the hold lasts until the switch swaps, the feed waits only if the mirror has reached the switch's anchor.

**Test.** The script of this name. No test has a failed build.

**Cost.** A build that keeps failing now holds the shard's feed, and the rebase that ends the merge, for up to an hour.

**Along the way.** Holding the branch as `needs_rebase` would not help, since a rebase also goes by production's later rows.

**Left.** Known from reading: the wait ends after an hour, and there is none for a hold that is left to a rebase past the new key.
