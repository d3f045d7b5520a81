# A clock that was set back gave a restore later writes

Found by independent model-run testing of 70dcf0bd.

## How it showed

After the catalog's clock was 15 s slow, a restore to a time before a `DELETE` held it.

## Cause

The moment with the nearest time was chosen, whatever its place in the order.

## Fix

The first moment counts from which the clock ran through the time without a jump. Only if there is none is the nearest taken, so that one wild reading hides no other moment. After a clock that was ahead, that gives the earlier of two moments with one label.

## Tests

`TimelineTest.aTimeThatAClockShowedTwiceMeansTheFirst`, and `regressions/backups/clock-set-back-makes-a-restore-hold-later-writes.py`
