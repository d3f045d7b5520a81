# A backfill's progress fell back

**Found by:** The project's own records.

**How it showed.** When a merge or a revert made a backfill plan again, its bar fell back, once from 64% to 12%. No row was passed twice.

**Cause.** Each run summed the places that its parts had reported, and a part reports only after its next batch.

**Fix.** The sum starts from the saved places, which the run has just read.

**Test.** `BackfillTest.itsProgressCarriesOnFromWhatAllShardsHadPassed`.
