# Claiming a job by its id locked every job

**Found by:** Independent model-run testing of bfd700f3. No release had it.

**How it showed.** `WHERE id = 2 AND id IN (SELECT id ... FOR UPDATE SKIP LOCKED)` locked all the subquery's rows, where 0.4.0 and PostgreSQL lock one.

**Cause.** So that it draws only once, a volatile subquery of `IN` was computed whole. One that only locks counted as such, so the outer key no longer reached it.

**Fix.** A subquery that locks, with no `LIMIT` and no draw, is joined like any other.

**Test.** `RowLocksTest.aLockingSubqueryTakesOnlyTheRowThatItsQueryNames`.
