# A `jsonb` path in an array was refused

**Found by** independent model-run testing of 3419548c.

**How it showed.** `j ?| ARRAY['a', 'b']`, which is how psycopg2 sends a list, gave `0A000`, though it worked in 0.2.0. So did `?&`, `#>`, `#>>`, `#-` and `jsonb_set`.

**Cause.** An array is held as its text, which is wrong for most operators, so we had refused it outside the catalogs. These take just that text.

**Fix.** `GatewayTerms` allows it in those places.

**Test.** "A path or a list of keys in jsonb may be an array" in `conversations.txt`.
