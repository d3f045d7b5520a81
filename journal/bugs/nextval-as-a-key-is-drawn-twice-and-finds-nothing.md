# `nextval` as a key was drawn twice

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `WHERE id = nextval('s')` found no row, though every value existed.

**Cause.** The call was made each time that its value was read: once for the shard's filter, and once to find the key.

**Fix.** A call with an effect that goes to a shard is made once for each start of the read, whatever its keys, bounds, requests and batches. Once for the statement would have been simpler, but gives every outer row of a correlated subquery the same value.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.
