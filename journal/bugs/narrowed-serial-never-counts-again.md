# A serial column that became narrower on a branch never counted again

Found by independent model-run testing of 03e44ccd.

## How it showed

After a rebase took a serial column from `bigint` back to `integer`, the next `INSERT` and all later ones failed with `2200H`.

## Cause

The gateway planned on its cached schema, and leased a block at the start for `bigint` before any shard had said that the plan was stale. A counter never goes back.

## Fix

Before each lease on a branch the gateway reads the schema, and takes the start of the column's present type if that is narrower. It costs one more round trip for each block of values on a branch. It [now does so](first-insert-undoes-an-identitys-lower-start.md) only before its first lease by a definition.
A counter that has really given out `bigint` values still has none for a narrower type.

## Tests

The script, which the checks run.
