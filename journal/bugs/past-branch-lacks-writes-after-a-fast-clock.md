# A branch of the past lacked writes after a fast clock

Found by independent model-run testing of 70dcf0bd.

## How it showed

A shard's clock was an hour ahead for one write. A time in a later outage of the catalog then gave a branch with none of the outage's 25 rows, where it should be refused.

## Cause

The log's times never fall, so every later write seemed to come after the wanted time.

## Fix

A write that claims to be over 10 s later than a moment which holds it has a wrong time, and counts as missed. That alone would refuse every idle spell on such a shard. So the catalog also keeps a moment at the end of each idle spell that it saw, which needs no shard's clock.
A clock that is steadily ahead by less than the outage lasts needed [another fix](steadily-fast-clock-hides-writes-from-the-past.md).

## Tests

`LapsesTest`, and `regressions/backups/past-branch-lacks-writes-after-a-fast-clock.py`
