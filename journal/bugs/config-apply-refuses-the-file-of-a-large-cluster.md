# The file of a large cluster could not be applied

Found by independent model-run testing of 70dcf0bd.

## How it showed

`config apply` refused a valid file of 400 nodes.

## Cause

Every body of the API was limited to 64 KiB.

## Fix

That one endpoint takes 4 MiB. A body is read before its token is checked, so large ones take turns.

## Tests

`AccessTest.aClusterFileMayBeFarLargerThanOtherBodies`, and `regressions/replicas/config-apply-refuses-the-file-of-a-large-cluster.py`
