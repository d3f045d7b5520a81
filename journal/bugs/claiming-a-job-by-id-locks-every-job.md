# Claiming a job by its id locked every job

**Found by:** Independent model-run testing of bfd700f3. No release had it.

**How it showed.** `WHERE id = 2 AND id IN (SELECT id ... FOR UPDATE SKIP LOCKED)` locked all the subquery's rows, where 0.4.0 and PostgreSQL lock one.

**Cause.** So that it draws only once, a volatile subquery of `IN` was computed whole. One that only locks counted as such, so the outer key no longer reached it.

**Fix.** A subquery that locks, with no `LIMIT` and no draw, is joined like any other.

**Test.** `RowLocksTest.aLockingSubqueryTakesOnlyTheRowThatItsQueryNames`.

**Compared later.** 88 cases of `IN (... FOR UPDATE)` ran here, on two shards, and on PostgreSQL 15: queries, updates and deletes, with free rows, skipped ones, and one that changed during the wait. All gave the same rows.
The locks differ in two ways. A row that no longer meets the condition after a wait is not kept locked here. And the subquery can lock rows that PostgreSQL's plan never reaches, as where no outer row passes, which the manual allows.
