# One failed stat deleted a base that was kept

Found by independent model-run testing of 70dcf0bd.

## How it showed

A new leader of the catalog listed the folder, and one `stat` gave EIO. That generation's pieces were deleted, and its times stayed on offer.

## Cause

`Files.isDirectory` gives false for any error, so a folder of indexes passed for a file. The sweep deleted the pieces of every generation that this one listing lacked.

## Fix

The listing fails on such an error. The sweep also keeps every finished generation between the oldest and the newest, whether or not it has seen an index of it.

The report names the same use of `Files.exists` in `StateFile`, `StoreFolders` and `FolderLabel`. Those were not changed.

## Tests

`SweepTest.aFailedStatFailsTheListing`, `SweepTest.aGenerationWhoseIndexesWereOverlookedKeepsItsBase`, and `regressions/backups/failed-stat-deletes-a-kept-base.py`
