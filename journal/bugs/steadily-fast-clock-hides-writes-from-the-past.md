# A steadily fast clock hid writes from a branch of the past

Found in the project's own records, as what [an earlier fix](past-branch-lacks-writes-after-a-fast-clock.md) left.

## How it showed

Production's clocks were 25 s ahead. A time at the end of a 25 s outage of the catalog gave a branch with none of the outage's 25 rows, where it should be refused.

## Cause

Only the log's own times say when the first write of an outage came, and they were compared with the catalog's clock as they were.

## Fix

Each shard tells its log's time when a moment is begun, and the moment keeps how far ahead that was. The larger lead of the moments before and after the outage is taken off. It waits for `upgrade finish`, and costs a number for each shard in moments that saw a lead.

Two simpler ways were passed over. The shard's lead at the time of the command misses a clock that has been set right, or a change of leader. Refusing every time between two moments with a write between them would refuse a whole idle night after one write in a failover.
A clock that is wrong only inside the outage, and for less than the outage still has to run, is seen by no moment.
A second reading found no safe rule for that. The log's time never runs back, so such a write looks like one that really came late in the outage, and only refusing both would catch it. Nothing was built then. [A later fix](clock-ahead-within-an-outage-hides-writes.md) does refuse both, and took this one out.

## Tests

`LapsesTest`, and `regressions/backups/steadily-fast-clock-hides-writes-from-the-past.py`, which failed before and passes with three replicas
