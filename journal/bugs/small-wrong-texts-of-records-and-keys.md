# Small wrong texts of records and keys

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `jsonb_each_text` in a select list printed `(a,null)` and `(b,x,y)`. `jsonb_object_agg` wrote the key `1e+20` out in full. Two `gen_random_uuid()` in `GROUP BY`, or in two `unnest` calls, came out equal.

**Cause.** Fields were joined without quoting, and a key went through `to_jsonb`. Keys, set-returning calls and window calls were merged when they read alike.

**Fix.** Fields are quoted as PostgreSQL does, and a float key is its text. Calls and keys that draw are no longer merged.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.
