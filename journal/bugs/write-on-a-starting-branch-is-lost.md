# A write on a starting branch was acknowledged and discarded

Found by independent model-run testing of 03e44ccd.

## How it showed

A shard started a new branch at a cut that was void elsewhere, and a client wrote there. Production's schema moved before the true cut, so the shard made the branch anew, without the row.

## Cause

A gateway could resolve the name of any branch that had started on the shard that it asked, whether or not the catalog had accepted the cut.

## Fix

A branch starts closed. The catalog first records its phase, then sends `Open` to every shard, then ends the task. A later leader that finds the phase recorded only opens, so a failover late in `branch create` cannot start the branch again either.
`branch status` and `branch wait` count the branch as `seeding` until the task ends. The cost is one more entry in the catalog's log and in each shard's for a `branch create`.

## Tests

`WholeCommitsTest.noBranchStartsOrPausesAtACutInside` and the catalog's `BranchTest`

## What did not work

Opening first and recording afterwards was dropped on paper: a new leader could not know whether its predecessor's `Open` was still in flight.
