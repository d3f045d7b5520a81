# A commit hid the wrong row on a branch that had dropped the old key

Found by reading the fix of [branch-commit-hides-the-wrong-production-row](branch-commit-hides-the-wrong-production-row.md).

## How it showed

A branch takes its own primary key and drops a column of production's. A transaction deletes a row. Before the commit, production gives that row's new key to another row. The other row was hidden, and the deleted one stayed.

## Cause

The row to hide was named by the write's before image, and here that lacks the old key. So the commit looked up whichever row had the branch's key when it was applied.

## Fix

A `RowChange` has a `source`, which the statement reads together with the row. It travels through savepoints, staging, the saved copy, a swap and the prepared record. In production it is null and takes no bytes.

## Tests

`OwnWriteHoldsTest.aCommitHidesTheRowThatItFoundWithoutTheOldKey` and `BranchTransactionsTest.itsWritesStayWithTheRowsThatProductionMoves`

## What did not work

Comparing the image with the present row at `COMMIT` would only narrow the window, since the feed can still come between that look and the commit's entry.
