# A revert that all shards had lost was reported as done

Found by independent model-run testing of 3419548c.

**How it showed.** Production was put back from between a merge and its revert, and the loss was accepted. `merge revert` then exited 0, and the values were still the merged ones.

**Cause.** A repeated revert is answered from the merge's record, which stays as it was when the catalog gives up lost changes.

**Fix.** The catalog remembers its last number at that moment, and refuses to revert any merge up to it. The records do not say at which version a merge swapped, so `merge history` still shows what was done before the loss.

The first fix missed the script's case. A lost change of values alone leaves the same definitions, which passed for a sign that the catalog had gone back already. It now records that it has.

**Test.** The script of this name.
