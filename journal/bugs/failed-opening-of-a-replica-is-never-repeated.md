# A replica that failed to open once never opened

A lead of independent model-run testing of 70dcf0bd.

## How it showed

An added node could not make a new replica's log for 5 s. The move never ended, though the node tried again every 2 s.

## Cause

A start that failed left the store open and the role's requests registered, so each later one failed on those.

## Fix

It closes the role, the loop and the store.

## Tests

`regressions/replicas/failed-opening-of-a-replica-is-never-repeated.py`, which failed before, and which CI runs
