# A second backfill command reported a missed row as done

Found by independent model-run testing of 00c1ba66. Of two commands that shared a backfill, one was paused at its start. A row took a key behind the place, the first exited 3, and the second exited 0.

**Cause.** It read the key marks before it locked the progress, and so judged parts that had ended since by older marks.

**Fix.** It reads them under the lock.

**Tests.** `BackfillTest.aSecondCommandDoesNotJudgeTheEndByTheKeysThatItSawAtItsStart`, and the script of this name.
