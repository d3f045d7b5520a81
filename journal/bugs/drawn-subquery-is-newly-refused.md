# A subquery that draws once was newly refused

**Found by:** Independent model-run testing of 2971ff5c.

**How it showed.** After the fixes for draws and effects, and in no release, three statements that 0.4.0 answered got `0A000`.

**Cause.** Before `ALL`, the test was on the text, but the value is bound once, and an uncorrelated subquery then runs once. In `ON CONFLICT`, a subquery was given the effects of a `WITH` query that the `INSERT` itself reads.

**Fix.** The first asks what the value was bound to. A `WITH` query's effects belong to its first mention. The third, a random subquery in an ordering of rows, stays refused: it is bound three times, and was right only on a table of one row.

**Test.** `evaluation.sql`.
