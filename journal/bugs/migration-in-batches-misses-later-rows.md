# A migration in batches misses later rows

**What happened.** A migration looped over `UPDATE ... WHERE id BETWEEN a AND b` up to the highest id. Rows that production inserted before the merge were not filled, so a drop of their source would lose their values. No release had it.

**Cause.** Only equality and `IN` in the `WHERE` counted as listing keys.

**Fix.** An upper bound on a key is refused too, as are `= ANY` of a computed array and a `CASE` over keys.

**Test.** `MigrationSessionsTest.everyOtherWriteFailsWithAHintAndLeavesNothing`.
