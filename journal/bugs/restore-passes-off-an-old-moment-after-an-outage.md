# A restore passed off an old moment

Found by independent model-run testing of 70dcf0bd.

## How it showed

The catalog restarted while the store was away. A restore to a time in that outage succeeded with none of its 30 rows.

## Cause

Waiting moments are only in memory. The log had no gap, so the last saved moment stood for the whole outage.

## Fix

A moment stands for 10 s, or until the next if no log has moved in between. Later times are refused, also in backups of earlier releases. `earliest` moves past such a lapse, which a new leader finds from the indexes' names. No base is needed, so it is no `backup.gap`.

The queue also thinned its oldest moments again and again, which would have left the first hours of a long outage with almost none. It now thins evenly.

## Tests

`TimelineTest.aLongSpellWithoutMomentsIsAGapIfItHadWrites`, and `regressions/backups/restore-passes-off-an-old-moment-after-an-outage.py`
