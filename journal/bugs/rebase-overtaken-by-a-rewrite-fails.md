# A rebase failed with "too large an expression" on a tiny schema

Found by independent model-run testing of 9256e403.

## How it showed

Twice in 140 rebases beside merges of other tables, `branch rebase` failed, and advised a rebase. Tracing it showed a second case, in which the rebase succeeded and left the branch as `needs_rebase`.

## Cause

A rebase is planned for one version of production's schema, and production does not wait for it. If a merge then rewrote a table that the branch lacked so far, nothing held the branch, so its shards had no rows of that version.
They refuse a schema that they cannot compute with one message, whatever the reason. A merged branch takes production's schema the same way.

If the rebase swapped first, the catalog had already decided that the rewrite did not concern this branch, and queued no rebase for it.

The first guess was that a shard which has begun the switch holds the old rows for it. It takes that hold, but ends it in the same command, since the branch itself can follow.

## Fix

When the shards refuse such a plan and production's schema has moved on, the catalog cancels it and plans the rebase again, within the same task. After each rebase it queues another if a table that came in has been rewritten since.

## Tests

`OvertakenRebaseTest`. The script stops a rebase at three points on real nodes.
