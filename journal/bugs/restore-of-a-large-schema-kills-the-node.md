# A restore of a large schema killed the node

Found by independent model-run testing of 00c1ba66.

## How it showed

3,500 tables on 8 shards were restored into a node of 512MB, which ran out of memory at each start.

## Cause

A restore never asked whether the schema fits.

## Fix

Each moment saves the estimate of its schema's heap, and the catalog refuses one of over twice its limit. The limit itself would refuse restores that work. Moments from before `upgrade finish` have no estimate, and a larger schema between the base and the moment is not seen.

## Tests

`RestoreChecksTest.aSchemaThatTheNodesCannotHoldIsRefused`, and `regressions/backups/restore-of-a-large-schema-kills-the-node.py`
