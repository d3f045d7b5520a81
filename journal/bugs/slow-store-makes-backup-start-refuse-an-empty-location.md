# A slow store made an empty location be refused

Found by independent model-run testing of 7986ff5f.

## How it showed

`backup start` called a location not empty that held only its own label.

## Cause

The client repeated its request. The repeat found no label, and then listed the one that the first had just written.

## Fix

The label is read again before the refusal.

## Tests

`regressions/backups/slow-store-makes-backup-start-refuse-an-empty-location.py`
