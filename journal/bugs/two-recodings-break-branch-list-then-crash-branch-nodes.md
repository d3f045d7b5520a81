# Two recodings beside a held branch broke the list, then the nodes

Found by independent model-run testing of 03e44ccd.

## How it showed

Two merges each recoded a column with a `CASE` of 60 arms. `branch list` failed for everybody, and dropping the table then killed the branch nodes at every start.

## Cause

Both composed all of production's changes since the branch's base, and the composition throws past 10,000 terms.

## Fix

A report names the changed tables without composing. The shards use `RowMapping.tryThen`, and hold the branch where it gives nothing. `SchemaChange.net` skips what happened to a table that ends up dropped.
While the table exists, that one branch cannot be rebased; the error says to create it anew.

## Tests

`LaterMergesTest.aHeldBranchOutlivesRecodingsThatCannotBeComposed`. The script has the list.

## It came back

The project's own run of all scripts on f45e0d7d showed the failing list again. A fix of 0.5.0 had made a held branch's report say whether a rebase would conflict, which composes those changes. No release has that.
The report now gives that error as the branch's reason. The quicker test held only the shards' half, so `./check` now runs the script.

A second reader found the same mistake in two more places. Such a branch with an open request still failed the lists of branches and merges, and any such edited branch failed others' Alembic merges. Both now ask `CatalogState.diffIfAny`. The script has the list of branches; the other two were only read.
