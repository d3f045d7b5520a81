# An update skipped a row that production moved

Found by independent model-run testing of b66318f8.

## How it showed

On a live branch, `UPDATE`, `DELETE` and `FOR UPDATE` skipped a row to which the feed gave another key between the statement's search and its lock. If production had put a new row under the old key, they took that one.
A write to a moved row that an open transaction had written failed with `40001`, or skipped the row if that transaction committed first. `FOR UPDATE` did not hold a row once it had moved.

## Cause

A candidate is a key, and only the shard's own transactions recorded what became of keys. A row's lock named its key alone.

## Fix

A statement on a branch keeps the snapshot in which it found its rows. `FollowedRows` takes a candidate's key in production from that, and works out where the row is now. The leader lists production's deletes once for all branches
(`FeedDeletes`), which tells a row from a later one with its key. Where a row's fate is uncertain, the statement starts again.

A row that can move is first locked by its source, so a later writer waits whatever key the row has. The lock that says "written under an earlier key" stays a separate one, since a lock granted after a wait would pass for that.

Not chosen: recording the feed's moves for each branch, which costs the feed work for every branch and row; and starting again after any change by the feed, which would never let a long statement end on a busy table.

It costs a snapshot for each such statement, a list entry on the leader for each delete, and under a key of the branch's own some lookups and a lock for each row. Production's log has only each commit's net changes, so a
delete and an insert of one key in one transaction still count as an update.

## Tests

`FedRowsTest`. `BranchTransactionsTest` expected the `40001`, and now expects the wait.
