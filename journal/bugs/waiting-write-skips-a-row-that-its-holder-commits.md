# A waiting write skipped a row that its holder committed

Independent model-run testing of 70dcf0bd suspected it from the code. On a branch, an `UPDATE` waited for a row that another transaction had updated. Production deleted the row, the holder committed it as an own row, and the `UPDATE` left it out.

**Cause.** A candidate that the feed had deleted was skipped, unless an own row was in the store under its key. A commit passes its locks on before that.

**Fix.** An own row that is only proposed counts too, and the statement starts again. On real nodes, six of six such updates of a range were lost before, and none after.

**Test.** `FedRowsTest.itDoesNotSkipADeletedRowThatItsHolderCommits`.
