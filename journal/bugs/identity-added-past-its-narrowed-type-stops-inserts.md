# An identity that was added to a narrowed column stopped every insert

Found by independent model-run testing of 85347c78. A `bigint` identity had passed the end of `integer`. One merge dropped it, and another narrowed the column and added a new one. Inserts then gave `2200H` for good.

**Cause.** An earlier fix lets a column keep its count without an identity. `CounterRoom` still looked only at columns that had one on both sides of a change, and not at production's own DDL.

**Fix.** It also looks when an identity is added, and before DDL swaps. Such a column needs its wider type back, or a new column in its place.

**Cost.** One question to shard 0 for each identity that is added to an existing column.

**Tests.** `RevertWindowTest.noIdentityIsAddedToAColumnWhoseCountHasPassedItsType`, and the script.
