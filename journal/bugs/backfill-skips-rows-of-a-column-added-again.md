# A backfill skipped rows of a column that was added again

Found by model-run testing of backfills across reverts. No release had it.

**How it showed.** A merge added a column, and a backfill of it was stopped after 149 of 900 rows. The merge was reverted and made again. The same backfill then reported 900 rows changed, and left 149 of them NULL.
One that had finished before the revert exited 0 and filled none. The next step of such a migration drops the values' sources.

**Cause.** The place was tied to the table and its keys, but not to the columns that hold the work.

**Fix.** It also holds the ids of the columns that the statement sets, and with others the command exits 3. Starting over unasked would be wrong where a merge has carried the values into the new column, for a statement like `SET n = n + 1`.

**Also found.** A batch asked for the schema's version only after its write. So a merge that renamed a key's column, its enum or one of that enum's values failed the write first, and the command exited 1 with a name that the user had not written. It now asks after a failure too.

**Tests.** `BackfillTest.itsPlaceDoesNotCountForAColumnThatIsAddedAgain` and `itPlansAgainWhenAMergeTakesANameThatItsRangesUse`.
