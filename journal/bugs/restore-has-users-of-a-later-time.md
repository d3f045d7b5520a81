# A restore had users of a later time

Found by independent model-run testing of 70dcf0bd.

## How it showed

Users that were added during the drain of a large commit were in a moment from before them.

## Cause

The catalog's records were read when a moment was sealed, which waits for the drain.

## Fix

They are taken when it is begun. Only the highest id is read at the seal, since the log through the moment may hold later ones.

## Tests

`regressions/backups/restore-has-users-of-a-later-time.py`
