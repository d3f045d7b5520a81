# An array literal took its neighbour's precision

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** Beside a `numeric(5,2)[]` column, `coalesce(rates, '{0.125}')` gave and stored `{0.13}`.

**Cause.** The common type of single values loses its length and scale once an untyped one is among them. That of arrays did not.

**Fix.** It now does. Stored expressions keep the types that they were bound with.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.
