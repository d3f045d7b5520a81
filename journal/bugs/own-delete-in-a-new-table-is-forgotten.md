# An own delete was forgotten in a table that both sides created

Found by independent model-run testing of 9256e403.

## How it showed

A branch created a table, and inserted and deleted a row. Production got the same table and a row with that key, which showed after the rebase.
The report was of an enum key that the rebase renumbers, which [another fix](own-enum-key-hides-another-production-row.md) mended. It still showed once the branch had changed the table's key itself.

## Cause

A branch's own table noted its written keys only until its key first changed. Then it lost those that it had, and noted no more.

## Fix

Such a table's keys move at a change of its key like any other's, in slices before the swap, and it goes on noting them.

## Tests

`OwnWriteHoldsTest.ownDeletesInATableThatBothSidesCreateOutlastItsNewKey`, and `holdsFollowAnEnumValueThatARebaseRenumbers` for the enum.
