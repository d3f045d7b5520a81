# An identity that was added again added its old count to its new start

Found in the project's own records, as what [an earlier fix](serial-made-an-identity-repeats-or-runs-out.md) left. After `START WITH 2000` the first id was 2,032, and a revert then gave ids again.

**Cause.** A counter's position was read as start plus position times increment, by whichever identity the column had.

**Fix.** A column keeps one *scale* for life: the start and increment of its first identity, or a serial's. `Column.formerScale` holds it while there is no identity. A later identity leases a range of values on that scale, and gives those in it that are its own start plus whole steps. That replaces the mark for former serials. It waits for version 6.

**What was weighed.** A new counter for each identity would need the old one raised inside the revert's swap. Taking the old step as the least step was simpler, but `INCREMENT 1` after `INCREMENT 10` would have gone on in tens.

**Cost.** A lower `START` no longer takes a column back, [unless it gave no value](identity-added-again-ignores-a-lower-start.md). An identity that 0.4.0 dropped has left no scale, so its successor starts at its own `START`, as in PostgreSQL.

**Tests.** `DefinitionsTest.anIdentityWithAnotherStartAndStepAddsNoOldCount`, and the script.
