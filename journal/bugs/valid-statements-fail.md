# Valid statements failed

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** Twelve statements that PostgreSQL runs failed with a SQLSTATE other than `0A000`.

**Cause.** Several. A subquery was computed before the scan, so it failed even in a `CASE` branch that no row took. `ON CONFLICT` took one unique index of those that fit, and only by its exact spelling. Each mention of a subquery got a new slot, so `GROUP BY` did not know its key. A key's bound added 48 hours to the last instant there is. Parentheses made a literal text.

**Fix.** A shard is sent a subquery's value or its error, and raises that only for a row that reads it. `ON CONFLICT` takes every index that fits, after dropping `= true` and casts that change nothing. A grouping key is bound once. Bounds are clamped. A whole power may have as many digits as any `numeric`, and `quote_literal` takes any type. A set-returning function in the select list of a table is `0A000`, with a hint.

**Test.** `StatementsMatchPostgresTest`, whose script `subqueries.sql` must print what PostgreSQL prints, and `FunctionsMatchPostgresTest`.
