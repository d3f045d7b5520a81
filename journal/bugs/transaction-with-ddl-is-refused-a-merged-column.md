# A transaction with DDL was refused a merged column

**Found by:** Independent model-run testing of 85347c78.

**How it showed.** A transaction created a table, and a merge then added a column to another. A statement that named the column got `0A000`.

**Cause.** An unknown name was blamed on the transaction's own DDL before the cached schema was confirmed.

**Fix.** The schema is confirmed first.

**Test.** `PreparedAcrossMergesTest.aTransactionWithDdlSeesAColumnThatIsMergedIntoAnotherTable`, and the script.
