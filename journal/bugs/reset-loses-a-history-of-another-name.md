# A reset lost a history of an unusual name unnoticed

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** After a reset and a merge, `record-migrations --table` said that all was up to date.

**Cause.** A reset noted only the tables of the usual tools.

**Fix.** It notes every table with own rows. Merges still warn only of the usual ones, and a recording refuses if it is to copy any.

**Test.** `MigrationToolsTest.aResetIsNoticedAfterLaterRequestsAndInATableOfAnyName`.
