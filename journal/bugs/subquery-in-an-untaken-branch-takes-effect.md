# A subquery in an untaken branch took effect

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `CASE WHEN stale THEN (SELECT setval(...)) END` moved the sequence, though no row was stale.

**Cause.** A subquery never passed on that it has an effect. So the expression went to the shards, and the subquery ran beforehand to give them its value.

**Fix.** A subquery has the effects of all that is in it. Such a value is computed on the gateway, as a bare call is, and is not pruned. A condition stays there too if the effect lies in a later part of `CASE` or `coalesce`.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.

**Later.** The same holds in a later part of `OR` or `AND`, and for a subquery that only locks rows. `RandomCounts` tests the first.

**What that broke.** Independent model-run testing of bfd700f3 found that an unread column with a locking subquery now took its lock, and that `id = coalesce($1, (SELECT ... FOR UPDATE))` read the whole table. Such a column is pruned again, and the gateway computes a choice that reads no column, and sends its value (`RowLocksTest.aLockingSubqueryThatIsNotNeededLocksNothing`).

`id = 1 OR id = (SELECT ... FOR UPDATE)` also read every row, which 0.4.0 did not. The scan now gets what such alternatives imply, if that narrows it (`Alternatives`). The subquery runs first only where it gives a key, as in PostgreSQL. `RowLocksTest.aLockingSubqueryAmongAlternativesNeedsNoFullScan` tests both.
