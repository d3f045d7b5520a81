# A gateway kept the layout of a cluster that was put back

Found by independent model-run testing of 70dcf0bd.

## How it showed

After the shards and the catalog went back to before a move, the gateway called the stopped node for good.

## Cause

A node took only later layouts.

## Fix

A gateway takes an earlier one if most of the catalog and of its shard nodes have that, and no node of either layout answers with its own. The catalog's word alone would not do: one that was put back alone must catch up with the shards.

Branch nodes that were not put back still keep the later layout.

## Tests

`regressions/replicas/gateway-keeps-the-layout-of-a-cluster-that-was-put-back.py`
