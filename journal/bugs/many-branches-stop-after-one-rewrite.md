# One rewriting merge stopped 500 branches

Found by independent model-run testing of 03e44ccd.

## How it showed

With 500 idle branches, a merge of `USING v * 100` made a query of another table fail with `57P03` after 20 s.

## Cause

The merge queued a rebase of every branch, and the catalog ran them all at once. Each takes a few steps of the shard's loop, and each step goes over the trees of all branches, so queries waited behind hundreds of them.

## Fix

The dispatcher runs four unasked rebases at a time. One that has begun, or behind which a user's command waits, does not wait for a turn. In one run of the script on a busy machine the slowest query then took 2.8 s.
The total work still grows with the square of the branches, and a branch stands still until its turn.

## Tests

The catalog's `BranchTest.unaskedRebasesTakeTurns`
