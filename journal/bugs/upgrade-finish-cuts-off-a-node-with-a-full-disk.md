# `upgrade finish` cut off a node with a full disk

Found by independent model-run testing of 85347c78.

## How it showed

A gateway's disk was full. `upgrade finish` exited 0 with the upgrade half done, and the gateway could open no new connection.

## Cause

The command's first question needed no write. Afterwards each greeting tried to save the bound version, and failed.

## Fix

A gateway holds no data, and [learns the version again](emptied-gateway-forgets-the-version.md) at a start, so it goes on without saving it. Any other node that knows a later version answers the first question only after writing its label again, so the command is refused while the way back is open.
A disk that fills between the two steps still leaves the upgrade waiting, until it has room.

## Tests

`PlacementTest.aNodeThatCannotSaveAVersionSaysSoBeforeTheUpgradeUnlessItHoldsNoData`, and `regressions/replicas/upgrade-finish-cuts-off-a-node-with-a-full-disk.py`
