# An identity that was added again ignored a lower start

Found by independent model-run testing of 3a8aff23. An identity with `START 1000000` gave no value, and was dropped and added with `START 1`. The first row got 1000000. No release had this: it came with [a scale for each column](identity-added-again-adds-its-old-count.md).

**Cause.** The column keeps its first scale, on which a lower start is a negative position. A shard counts from 0, which was the old start.

**Fix.** The values below the scale's origin have a counter of their own, `Counter.early`. A gateway draws from it if the main counter is untouched, and goes on with the main one at the origin. The two share no value and neither goes back, so no race or revert repeats a value. `setval` and `last_value` know both. Only an inherited scale has such a part, and that waits for version 6.

**What was weighed, and not written.** A new scale for a column whose counter is untouched would be simpler. But production may draw between that look and the swap, and a revert brings back the old scale.

**Cost.** Such a column costs each gateway one more read of a counter before its first value.

**What it had left**, from reading the code. The check that a narrower type has room took the old start as reached, and now reads the early counter. And a gateway kept its early block while the identity went and came back, so it missed a `setval` in between. Under any definition, `setval` now moves the early counter too. That costs a column whose origin is above 1 two more leases.

**Tests.** `DefinitionsTest.anUnusedIdentityGivesWayToALowerStartAndNoValueRepeats` and `aLowerStartHoldsForAStalePlanAndANarrowerType`, `SessionsTest.aSetvalReachesTheBlockOfAnIdentityThatGoesAndComesBack`, and the script.
