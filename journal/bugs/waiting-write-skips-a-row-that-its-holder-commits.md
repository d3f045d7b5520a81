# A waiting write skipped a row that its holder committed

Independent model-run testing of 70dcf0bd suspected it from the code. On a branch, an `UPDATE` waited for a row that another transaction had updated. Production deleted the row, the holder committed it as an own row, and the `UPDATE` left it out.

**Cause.** A candidate that the feed had deleted was skipped, whatever stood under its key by then.

**Fix.** If an own row does, the statement starts again.

**Test.** `FedRowsTest.itDoesNotSkipADeletedRowThatItsHolderCommits`.
