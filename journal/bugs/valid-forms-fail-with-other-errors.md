# Valid forms failed with errors that blamed the user

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Seven valid statements got errors of syntax, typing or grouping, such as `GROUP BY lower(name::text)` beside `lower(name)`, or a table without a key whose first column is `json`.

**Cause.** Each had its own. An aggregate's order was matched by spelling, a written cast differed from an implied one, a table that its transaction creates had no key for grouping, and the default shard key could be of a type without equality. Three forms were never supported.

**Fix.** The first four work. An array of percentiles, a set-returning function in a window, and `INSERT ... VALUES ... UNION` get `0A000`, and `sql.md` lists them.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.
