# Cached plans killed the gateway

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** About 2,000 short statements with array parameters, each with another comment, one after another.

**Cause.** The cache weighed a statement by its text. Its plans have a slot for each element of an array, and each column under `*`. Prepared statements kept theirs in the same way.

**Fix.** All kept plans share a sixteenth of the heap, by an estimate from their slots and columns. The oldest give way, and are made again when they are next used.

**Test.** `KeptPlanTest`, and the script.
