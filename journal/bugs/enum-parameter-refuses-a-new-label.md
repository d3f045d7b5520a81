# An enum parameter refused a new label

**Found by:** Independent model-run testing of 00c1ba66.

**How it showed.** After a merge added a label, `SELECT $1` with the enum's OID gave 22P02 until some statement asked a shard.

**Cause.** A plan without tables was confirmed only if its text named an enum.

**Fix.** So is one with an enum among its parameters.

**Test.** The script `enum-parameter-refuses-a-new-label.py` in `regressions/`.
