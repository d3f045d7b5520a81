# A backfill with `now()` did nothing the second time, and exited 0

**Found by** model-run use of 0.5.0 as a nightly job: `DELETE ... WHERE created_at < now() - interval '40 days'`.

**Cause.** A backfill is known by its text, and a finished one is not run again. With the clock in it, the same text means other rows on another day.

**Fix.** The plan says whether the statement, or a view that it reads, calls such a function. The command then exits 3, and names `--repeat`.

**Not chosen.** Running it again unasked. A retry of `SET n = n + 1, updated_at = now()` after a lost exit code would change each row twice.

**Test.** `BackfillTest.aFinishedStatementThatReadsTheClockIsRefusedUntilItIsRepeated`.
