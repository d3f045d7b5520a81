# A lateral item drew one value for all rows

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `people p, LATERAL (SELECT p.name, gen_random_uuid() AS token) x` stored one uuid in all 50 rows, if nothing read `x.name`.

**Cause.** Unread results are pruned, and only then did the planner ask whether the item reads the outer row. It no longer did, so it ran once.

**Fix.** The binder wraps an item that draws, locks or has an effect in a node that names its outer variables. No rewrite takes them away. Keeping the unread result instead would have raised errors that PostgreSQL does not, which the test also covers.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.

**What failed.** Adding this form among `RandomDraws`' others changed what its seed makes, and one new query differed with no lateral item in it. It had two results that read alike and draw, and sorted by one. PostgreSQL's counts fit one draw for both, and ours two, which was left so. The form now has queries of its own, after the unchanged ones.
