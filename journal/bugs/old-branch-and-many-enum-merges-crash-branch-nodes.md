# An old branch grew with every value added to an enum

Found by independent model-run testing of 03e44ccd.

## How it showed

An unedited branch stood beside merges that each added a value to an enum. At about the 180th the node ran out of heap, and again at its restart.

## Cause

Each merge put one more cast, with all the labels, under the branch's mapping and under each of its guards, and added a guard.

## Fix

`Detours.joined` makes one cast of two steps back through an enum, and a step that was joined gets no guard of its own. A branch of 0.2.0 does so from its next DDL, reset or rebase.

## Tests

`LaterMergesTest.valuesThatProductionAddsToAnEnumAddNoTrees`
