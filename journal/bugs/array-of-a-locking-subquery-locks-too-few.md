# An array of a locking subquery locked too few rows

**Found by:** The project's own records.

**How it showed.** `id = 2 AND id = ANY(ARRAY(SELECT id ... FOR UPDATE))` locked one row, where PostgreSQL makes the whole array and locks all.

**Cause.** The parser gave `ANY(ARRAY(query))` and `ANY(query)` the same form, so the outer key reached the subquery.

**Fix.** They differ now. An array whose query has an effect is read whole, and then joined as before, so a claim of jobs still reads by key.

**Test.** `RowLocksTest.anArrayLocksAllItsRows`.
