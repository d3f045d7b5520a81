# Finishing an upgrade overlooked an added gateway

Found by independent model-run testing of 7986ff5f.

## How it showed

A gateway of 0.4.0 was added after the catalog's last start. `upgrade status` lacked it, and `upgrade finish` succeeded.

## Cause

The catalog asked only the gateways of the file that it had read at its start.

## Fix

It also asks every node that has ever called it, and counts those that answer. One of those that is down is passed over, since it may have been removed. The list of sessions still asks only the gateways of the file.

## Tests

`regressions/replicas/upgrade-finish-overlooks-an-added-gateway.py`
