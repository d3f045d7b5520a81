# Functions took effect for no row

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** `SELECT pg_advisory_lock(42) FROM jobs WHERE ...` gave no row and held the lock. `setval` moved a counter in the same way.

**Cause.** What only the gateway can compute is computed once, before the scan, and sent to the shards as a parameter.

**Fix.** Slots know which of them have an effect. In a select list the gateway computes such a value for each row that the query gives (`RowValues`). Where a shard would compute it for each row (`SET`, `RETURNING`, grouping keys and aggregates) it is `0A000`. In `WHERE`, where PostgreSQL leaves open how often a function is called, it is called once.

**Test.** `StatementsMatchPostgresTest`, whose script `subqueries.sql` must print what PostgreSQL prints, and `formsThatAreNotOfferedAreRefused`.
