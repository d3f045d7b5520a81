# A gateway with an empty folder forgot the version

Found by independent model-run testing of 85347c78.

## How it showed

The catalog was down, and a gateway started on a new disk. It worked as if `upgrade finish` had not been run, so its `setval` did not reach the other gateway, which repeated ids.

## Cause

A greeting tells only which version is bound. Which is in use came from the catalog's leader alone.

## Fix

From version 6, the answer that gives the layout gives the version too. A node with an empty folder needs that answer before it serves, and one with an old folder asks for it each second.

## Tests

`regressions/replicas/emptied-gateway-forgets-the-version.py`, which CI runs
