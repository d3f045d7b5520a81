# Can the check of the features fail?

`scripts/feature-faults` had never been seen to catch a bug. We planted seven in a copy of the product, and ran the steps `backup merge backfill past shed restore` with seed 1.

| Planted | Caught by the rules as they were | Found as |
| --- | --- | --- |
| A backfill commits one batch twice | Yes | 179 rows changed twice |
| A restore drops a commit of one insert, at every 200th commit | Yes | Seven missing keys, and two unbalanced accounts |
| The mirror does the same | Yes | Missing keys in a branch of the past and in a shed branch |
| A restore drops a third of the lone updates of `items` | **No** | Now `lacks an update`, in 25 rows |
| A restore drops one lone delete in 20 | **No** | Now `lacks a delete`, 41 times |
| The mirror drops those updates | **No**, though the product's own digests refused a later build | Now `lacks an update` in a branch of the past |
| The mirror drops those deletes | **No** | Now `lacks a delete` there |

The last four ran once, with the new rules beside the old ones, none of which broke. The script had compared only the keys of tables that are never deleted from, and sums of transfers.
Now each item's count must lie between the updates that were acknowledged before the instant and those that may have committed by then. A new client deletes each row that it inserts.

## Two false alarms

- With `merge` as an early step, its foreign key came before the first stray row, so that client "never succeeded". The steps now wait for it.
- With `restore` right after a `blackout` of 38 s, the time asked for lay in a gap, and was refused [as the manual says](../docs/backups.md#what-a-time-means). The step now takes a fault that came after the last blackout.
  That run had no planted bug, and its other steps held under the new rules: `seed merge conflict backfill past shed snapshot blackout`, with 24 faults.

Nothing was planted for foreign keys, sequences, snapshots, overload, moves or builds.

## Two for the checker

Earlier, two bugs were planted in the product for `scripts/faults`.

| Planted | Fault | Found as |
| --- | --- | --- |
| The Raft log is not synced | Power loss on all of production | Positions went back, and production's tables were gone |
| A restarted replica votes at once | Old disk, with the other holder cut off | Nine rules, among them `NO_WRITE_LOST` and `LINEARIZABLE` |
