# An update missed a row whose key was exchanged across a restart

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** A transaction exchanged two keys and came through a restart. An `UPDATE ... WHERE name = 'A'` that waited for it gave `UPDATE 0`.

**Cause.** A restored transaction has no list of moves, and made up for that only in tables where a key ended up empty. After an exchange none does.

**Fix.** It is a gap in every table where it replaced an existing row, so statements that were under way at its commit start again. That costs a rerun after a change of leader even if it changed no key.

**Test.** `SavedTransactionsTest.aStatementThatWaitedStartsAgainIfASavedTransactionExchangedItsRowsKeys`, and the restart in `InterleavingsMatchPostgresTest`.
