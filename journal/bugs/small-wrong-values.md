# Nine small wrong values

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** `nullif(date, timestamp)` gave a timestamp. `'0.1' IN (real_column, float8_column)` missed its row. `char_column = ANY (ARRAY['ab '])` matched. `jsonb_build_object(1e-5::float8, 1)` had the key 0.00001. A path's `+1` found nothing. `sum('-0'::float8)` was 0. `power(100::numeric, 2.5)` had one zero more. A literal in a `UNION` lost its zone.

**Cause.** Each is a corner of PostgreSQL's rules that the samples of the comparisons did not have. The last is [union-rounds-typed-parameters](union-rounds-typed-parameters.md).

**Fix.** Each follows PostgreSQL's rule. The scale of a power comes from an estimate that PostgreSQL rounds to eight digits, so ours is rounded likewise. Stored expressions keep their old results: the corrections go by a call's revision, and the `jsonb` paths, which had one already, have a second. An `ARRAY` of bare literals is `text[]`, so comparing it with an integer is an error, as in PostgreSQL.

**Test.** `FunctionsMatchPostgresTest` has the new samples, and `subqueries.sql` the statements.
