# A NULL guard did not guard

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** `WHERE kind = 'number' AND value::int > 8` failed with `22P02` on a row whose `kind` was NULL.

**Cause.** `AND` must go on after a NULL, to tell NULL from false. In a filter both rule the row out, and PostgreSQL stops there.

**Fix.** A shard compiles a `WHERE` as a filter, which stops at the first condition that is not true. `AND` itself is unchanged, since stored checks and partial indexes must keep their results, errors included.

**Test.** `subqueries.sql` in `StatementsMatchPostgresTest`.
