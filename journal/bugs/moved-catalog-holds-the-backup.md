# A catalog that moved held the backup

Found in the project's own records, as a cost of [the guard against copies](copy-takes-over-the-backup-while-the-original-is-down.md).

## How it showed

When the only catalog node, or all three at once, went to other machines, the backup saved nothing until `backup start` was run again.

## Cause

Only the catalog's own places vouched for the cluster.

## Fix

Those of shard 0's nodes do too. A cluster that moves all of both at once, while it is stopped, is what a copy is, and still needs the command.

## Tests

`CopyGuardTest.aCatalogThatMovesWithoutProductionGoesOn`. `BackupLifeTest` made its copy by moving only the catalog, and now moves every node.
