# A guard on the outer row did not guard a key

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `WHERE e.kind = 'user' AND u.id = e.ref::int` failed with `22P02` on the rows that its guard rules out.

**Cause.** The gateway computed the key to route the read. The guard was in the filter, which only the shard tests.

**Fix.** If a key's value fails, the gateway tests the conditions that read no column, and raises the error only if they hold. So an ordinary read pays nothing.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.
