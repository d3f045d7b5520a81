# Merging a table again after its revert killed the branch nodes

Found by independent model-run testing of 03e44ccd.

## How it showed

A branch created a table, merged, was reverted and merged again. Resuming another branch threw `the changes to TableId do not follow each other` inside a log entry, and `diff` gave an internal error.

## Cause

Production's history held a drop and then a creation under one id, which `SchemaChange` could not compose. The shards composed the changes of all tables to find changed keys.

## Fix

The shards compose only the table that is asked for, in `Span`, whose answers are optional. A table that was dropped on the way has no production rows until a rebase.
In the catalog the pair composes to a change of the one table, so a rebase keeps the own rows. If the table came back with other columns, `diff` and `rebase` refuse and say so.

## Tests

`LaterMergesTest.aTableMayComeBackUnderItsId`
