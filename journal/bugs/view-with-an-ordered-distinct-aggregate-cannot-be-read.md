# A view with an ordered `DISTINCT` aggregate could not be read

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A view with `array_agg(DISTINCT e ORDER BY e)`, where `e` has a literal of a time, was created, and every read gave `42P10`. With an enum's literal it broke when that value was renamed.

**Cause.** To learn a literal's type, the view is bound with a parameter in its place. The aggregate compared its order with its arguments by spelling, and failed before it had bound the parameter. So one of the two literals was rewritten, and the other was not.

**Fix.** The key is bound first, and matches an argument that is bound alike. That also lets `array_agg(DISTINCT t.a ORDER BY a)` through.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.

A view that 0.4.0 stored with two spellings of an enum's value must be created again.
