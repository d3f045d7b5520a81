# Purging large rows killed the node

Found by independent model-run testing of 2e2105a7.

## How it showed

A merge dropped a column of a table with 120 rows of 7.5 MB, on nodes of 512MB with 16 shards. Within seconds production's node and the branch node ran out of heap.

## Cause

All of a node's shards begin to purge a second after the swap. Each held several copies of its row, and none took a turn as commits, scans and builds do. A move to a column family read rows in the same way.

## Fix

Their chores and their steps on the loop take turns at rows of over 1 MB. The two have separate turns, so that no loop waits for a long read.

With that alone, the script's closing `SELECT count(*)` killed production's node. A scan gives up its turn after each slice, but kept its last row, and all 16 shards had one.
A scan now holds a value of over 1 MB only weakly, and reads it again if it is asked for it.

## Tests

The script of this name.
