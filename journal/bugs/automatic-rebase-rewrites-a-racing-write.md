# An automatic rebase could rewrite an own write that raced it

From the project's own records, where it was reasoned.

## How it showed

It was not seen on a cluster. The catalog looks at a branch's own rows and then plans the rebase. A write in between would be converted, or dropped with its table, although own rows there should hold the branch.

## Cause

Nothing checked the condition again at the switch.

## Fix

The plan lists the tables that lose values, in the field that production's DDL uses for tables that must be empty. On a branch, an own write in one is a misfit, and a commit to one while the switch is armed aborts the attempt. The branch then holds as `needs_rebase`.

## Tests

`LaterMergesTest.anOwnWriteStopsARebaseThatNobodyAskedFor` plays the order of events on one shard.
