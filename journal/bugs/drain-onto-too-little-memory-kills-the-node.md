# A drain onto too little memory killed the node

Found by independent model-run testing of 70dcf0bd.

## How it showed

22 branches of 500 tables moved from a node of 2GB to one of 512MB, which then died at each start.

## Cause

Nothing compared the plan with the limits by which schemas and branches are admitted.

## Fix

`config apply` works those limits out for the new file and the planned places. It refuses if they fall, and what exists no longer fits.

A rebuild after a lost machine still checks only the disk, since the layout does not hold each node's memory.

## Tests

`regressions/replicas/drain-onto-too-little-memory-kills-the-node.py`
