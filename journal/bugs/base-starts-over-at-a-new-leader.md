# A base started over at each change of the catalog's leader

Found in the project's own records.

## How it showed

It was reasoned: a base that takes longer than a leader lasts would never end.

## Cause

A base left out only the pieces of the last finished one. And a replica refused a new order while it ended the old, so another replica, with other files, got it.

## Fix

A base also leaves out the pieces of later, unfinished ones, which no sweep takes. A replica that is ending an earlier order says that it is at work.

## Tests

`ArchiverTest.aBaseTakesOverThePiecesOfOneThatWasNeverFinished`
