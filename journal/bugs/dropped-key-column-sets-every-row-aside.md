# Dropping a column of the old key left an older branch without rows

Found by reading the code, while giving the hidden keys one owner.

## How it showed

One merge moves the primary key off a column, and a second drops that column. Each has a way back, but together they give every row of an older branch the same key or none.

## Cause

Each way back was checked only against the key just before its own merge.

## Fix

`History.mappings` also needs a way back for the anchor's key. Without one the branch holds as `needs_rebase`, with the rows that a rebase needs to move its holds.

## Tests

`OwnWriteHoldsTest.aBranchHoldsOnceProductionHasDroppedItsKey`
