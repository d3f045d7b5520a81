# A `jsonb` path kept a char's blanks

**Found by** independent model-run testing of 95eaa617.

**How it showed.** `j #> ARRAY['ab'::char(3)]` read the key `ab ` in the place of `ab`. Arrays of integers and booleans were taken as paths, which PostgreSQL refuses.

**Cause.** [Our fix](jsonb-keys-in-an-array-are-now-refused.md) in 92e3010f printed each element, whatever its type.

**Fix.** `GatewayTerms.path` gives the elements their common type, refuses any but a text with `42883`, and casts them to `text`.

**Test.** "A path in jsonb is an array of texts" in `conversations.txt`.
