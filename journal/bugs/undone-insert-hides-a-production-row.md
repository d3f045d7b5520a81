# An undone insert hid a row of production's

Found by independent model-run testing of 70dcf0bd. A transaction on a branch inserted and deleted a key, production inserted it, and DDL swapped before the commit. The branch never showed production's row.

**Cause.** The swap makes a transaction's writes again, and read their before images anew. The insert so gained the fed row as its before image, and the pair became a delete.

**Fix.** A write whose source says that it found no row keeps no before image, if the row that is there now is the feed's. `RowChange.hasEffect` would have been the simpler place, but it runs while the log is applied.

**Tests.** The script of this name.
