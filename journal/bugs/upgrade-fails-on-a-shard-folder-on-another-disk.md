# An upgrade from 0.3.0 failed if a replica's folder was on another disk

A lead of independent model-run testing of 70dcf0bd.

## How it showed

`shard-0` was a link to another file system. The node exited at its first start on this release, with its folder as it was.

## Cause

The trial links a replica's tables into the node's scratch folder, and no link crosses file systems.

## Fix

It copies what it cannot link, which needs that room. A symbolic link would need none, but the store may shorten a file that it deletes. Tables that were waiting for deletion are now linked too.

## Tests

`regressions/replicas/upgrade-fails-on-a-shard-folder-on-another-disk.py`, which needs the earlier release and is not in CI
