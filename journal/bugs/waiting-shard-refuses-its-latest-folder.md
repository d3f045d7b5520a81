# A shard that waited for its data refused its latest folder

Found by independent model-run testing of 00c1ba66.

## How it showed

Three replicas started empty, and waited. One got its folder back, and was told that it held another history.

## Cause

The empty two had admitted each other, and so were a trusted majority that had missed the folder's term.

## Fix

An empty replica of a group that was founded has missed nothing. Its gate was open, though, so with half of the log it could have been elected over the only whole copy. It now closes again when it hears of a log, until it has that much.

## Tests

`RaftGroupTest.replicasThatWaitForTheirDataTakeOneFolderOfIt`, and `regressions/replicas/waiting-shard-refuses-its-latest-folder.py`
