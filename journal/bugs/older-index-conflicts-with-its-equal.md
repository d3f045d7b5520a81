# An index from before the upgrade conflicted with its equal

**Found by:** The project's own records.

**How it showed.** A branch made an index before the upgrade, and production got the same after it, or the other way round. The merge reported two definitions that read alike.

**Cause.** A new index carries a limit on its entries, which the three-way merge compared.

**Fix.** The comparison leaves the limit out, and both sides end with production's index.

**Test.** `OlderIndexTest`.
