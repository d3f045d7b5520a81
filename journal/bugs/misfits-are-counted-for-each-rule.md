# A misfit was counted once for each rule that it broke

**Found by:** A model-run review of 0.5.0.

**How it showed.** On a branch, a cast failed on both rows of a table with an index, and the error said "4 rows in all".

**Cause.** The search for the rows that stop a branch's DDL counted what each tree listed. The same count was wrong in two more ways. It ended with the first table that had a misfit, and left out production's rows if an own row did not fit. And it stopped at 100 on each shard, so 491 rows were "100 rows in all".

A merge counts the misfits in its trees once each. But a blocked merge counted an orphan once for each foreign key. `branch misfits` and a review did too, and once more if it broke a check: two rows were five.

**Fix.** Each of them counts rows. A branch's search goes on through all tables, and says "at least" if a shard stopped at its limit.
The review's search may meet two million orphans, so it remembers none. It asks of each whether a tree lists it, or an earlier key finds no parent for it.

**Test.** `MisfitsTest.aRefusedEditCountsEachRowOnce` and `ForeignKeysTest.anOrphanCountsOnceHoweverManyRulesItBreaks`.
