# A full store never expired its files

Found by independent model-run testing of 70dcf0bd.

## How it showed

A shorter `--keep` freed nothing once the store was full.

## Cause

What had expired was worked out only after an index had been written.

## Fix

It is worked out at the start of each round. The backup's age still stands while nothing is saved.

## Tests

`regressions/backups/full-backup-store-never-expires-files.py`
