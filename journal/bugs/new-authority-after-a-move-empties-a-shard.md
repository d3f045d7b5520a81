# A new authority founded moved shards anew

Found by independent model-run testing of 70dcf0bd.

## How it showed

After `config apply` had added nodes, the documented change of the certificate authority left production without its tables, and the real replicas in `set-aside`.

## Cause

The layout's checksum covers the authority, so that a folder of another cluster cannot spread its layout. Under a new authority every layout counted as none, and the first catalog node took the cluster for new.

## Fix

A node checks such a layout against the authority in its `addresses` file, and keeps it as *inherited*. While it has a layout file, it refuses the question for a layout, and so does not count as empty. `LayoutSearch` lets a catalog node use its inherited layout once most of the catalog is in the same position. A shard node takes none that is older than its own.

Dropping the authority from the checksum would have been shorter, but one wrong folder could then move a whole cluster's replicas. The price of this fix is that a shard node on another cluster's folder, with a later epoch, waits until it gets its own or an empty one.

## Tests

`LayoutSearchTest`, and `regressions/replicas/new-authority-after-a-move-empties-a-shard.py`
