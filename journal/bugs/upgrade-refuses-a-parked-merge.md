# A merge that 0.1.0 had built was refused after any other schema change

Found by independent model-run testing of 03e44ccd.

**How it showed.** After the upgrade and one unrelated `CREATE TABLE`, `merge swap` said that the diff had changed.

**Cause.** The stored plan was compared whole with a new diff. Printed side by side, they differed only in the lineages, which 0.1.0 did not have. They record
the steps behind a change, not its effect.

**Fix.** The comparison leaves lineages out.

**Test.** `ReleasedFolderTest` makes another change before it swaps its postponed merge.
