# An open write hid the wrong row after DDL or a restart

Found by independent model-run testing of 9256e403.

## How it showed

On a branch with its own key, production moved rows that an open transaction had written. After DDL or a restart and the commit, a deleted row was back, an updated one showed twice, and a third was gone. Even with neither, the transaction saw a moved row a second time and could update it again.

## Cause

A write that is made again after a swap or on a new leader took whichever row had its key then as its before image. And a lock names only the branch's key, which the row had left.

## Fix

The write keeps its [source](commit-hides-the-wrong-row-without-the-old-key.md), and a delete counts even if its key is empty by then. The transaction also locks the source, and `UnmovedRows` leaves such rows out of its reads.
Another transaction that writes the moved row gets `40001`. It does not wait, since a lock that is granted after a wait cannot be told from one that it took under an earlier key.

## Tests

`BranchTransactionsTest.itsWritesStayWithTheRowsThatProductionMoves`, with a small and a staged transaction. Only the script plays the restart.
