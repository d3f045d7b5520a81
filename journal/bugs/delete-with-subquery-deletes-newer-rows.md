# A write read later than its own subquery

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** One client committed the rows of version N together with `current_list.version = N`. Another looped on
`DELETE FROM prices WHERE version <> (SELECT version FROM current_list)`, and deleted the current rows for 43 to 59 of 300 versions.

**Cause.** The planner gave a statement one instant only if it had several *plain* reads, and `ShardStep` passed no instant to a step that locks.
The subquery saw N-1, and the delete then found the rows of N.

**Fix.** `Planning` counts the accesses that lock too, and a step that finds rows to lock gets the statement's read point. If such a statement has to start again, the whole of it does,
subqueries included. `TRUNCATE a, b` had the same flaw, and now has one instant as well.
Such a write pays for choosing the instant and fencing it: one more round trip and up to two Raft rounds. The last resort for rows that keep leaving their shards, which locks
them first, does not apply to it, so it has only its 50 runs.

**Test.** `TransactionsMatchPostgresTest`, the schedule whose subquery is `FOR UPDATE`, which makes the gap between the two reads as long as a lock is held. Also `InterleavingsMatchPostgresTest`.

**Along the way.** The cheap read point of a statement on one shard cannot serve a write. It shows prepared commits above its stamp, and the history of moves orders by stamp, so a row would have been followed twice.
