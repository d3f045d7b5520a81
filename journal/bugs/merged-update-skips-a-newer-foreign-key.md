# A merged update skips a newer foreign key

**What happened.** A branch updated a column, and production then gained a foreign key on or to it. The merge ran no `ON UPDATE CASCADE`, so children could point to other parents. Under a `NOT VALID` key it made orphans. No release had it.

**Cause.** Such updates were refused only by the keys that the branch had.

**Fix.** A constraint that production has put on an update since is a conflict.

**Test.** `MigrationSessionsTest.itConflictsWithANewKeyThatWouldCascade` and `itConflictsWithAChangeOfItsColumns`.
