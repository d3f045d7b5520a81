# A commit on a branch hid another row than its statement had found

Found by independent model-run testing of 03e44ccd.

## How it showed

On a branch with its own primary key, a transaction deleted row 1. Before the commit, production gave row 1's value of that key to row 3. Row 3 vanished and row 1 stayed.

## Cause

The row to hide was looked up by the branch's key when the commit was applied, and the feed takes no locks.

## Fix

`HiddenKeys.note` takes the identity from the change's before image, which is the row as the statement saw it.
If the branch has dropped or irreversibly rewritten a column of the old key, the image does not hold the identity, and the old lookup and its race remain. Closing that needs the identity to travel with the write.

## Tests

`OwnWriteHoldsTest.aCommitHidesTheRowThatItsStatementFound`
