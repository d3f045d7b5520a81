# A revert keeps a value in an update's new meaning

**What happened.** A merge turned dollars into cents by way of a spare column, or swapped two columns. A value written after it stayed through the revert, in the wrong unit or column. A second form outlived the first fix: after `SET n = 3 WHERE n = 2; SET n = 2 WHERE n = 1`, a later 2 stayed 2. No release had it.

**Cause.** An update whose `SET` did not name its own column was taken to keep that column's meaning.

**Fix.** That holds only if the value comes from no rewritten column, and at most one statement picks rows by the column's value. Otherwise a value with no way back blocks the revert.

**Test.** `MigrationSessionsTest.aRevertKeepsNoValueOfAColumnWhoseMeaningChanged`.
