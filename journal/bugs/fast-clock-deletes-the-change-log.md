# A fast clock deleted the change log

Found by independent model-run testing of 70dcf0bd.

## How it showed

A leader's clock was 25 hours ahead for 3 s. The backup got a gap, and no branch could show an earlier time.

## Cause

The log was trimmed by the leader's date alone, and old moments by the catalog's.

## Fix

`AgeLimit` counts time from the replica's start, and takes a jump ahead only once it has lasted for the whole retention. A node that starts with a wrong clock still believes it.

## Tests

`AgeLimitTest`, and `regressions/backups/fast-clock-deletes-the-change-log.py`
