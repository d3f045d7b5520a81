# A backfill called a half-done repeat finished

**Found by** independent model-run testing of d948bad2.

**How it showed.** During an upgrade the new command finished a backfill, and that of 0.4.0 repeated it and was killed. The new command then exited 0, with 1,850 of 2,000 rows unchanged.

**Cause.** [A fix](backfill-changes-a-rekeyed-row-twice-or-never.md) had added a row of progress for the whole pass. It allowed for rows that 0.4.0 had left, but not for 0.4.0 coming back to them. The row is an ordinary one, written by a client, so no version gate covers it.

**Fix.** A finished whole with an unfinished part is read as if only 0.4.0 had written it.

**Test.** The script of this name, which needs a build of 0.4.0, and `BackfillTest.itCarriesOnPartsThatTheEarlierReleaseStartedAgain`.
