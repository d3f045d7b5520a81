# Swapping a schema under open transactions

## The problem

A swap may block no write for 300 ms, yet transactions may be open for minutes and hold 64 MB of
writes in the old layout. And once a shard has voted it must be able to swap, while it goes on taking
writes.

## Commits around the swap entry

| option | cost |
| --- | --- |
| Let old-layout commits follow the swap in the log, and translate them when applied | No wait, but locks and unapplied rows exist in two layouts at once. |
| **Hold commits from the swap's proposal until it is applied** | One Raft round. Statements and reads go on. |

We hold. A held commit then rides through like any open transaction, so it is not planned again.

## Open transactions

Translating every pending write at the swap would make the block grow with whatever is open. So the
swap only notes that a transaction is behind. Its next request replays its writes through the
ordinary write path, 256 at a time, which also checks the new constraints and keeps its savepoints.
Row locks need no work, because keys encode alike across the type changes that keep a primary key.

The price is that an open transaction holds no lock on a *new* unique value until it is replayed.
Another can take that value first, and the open one then fails with `40001`. A prepared transaction
must not fail, so it locks its new values when the shard arms, and the swap entry translates it.

"Read before a rewrite, written after it" cannot be seen by one shard, since the read may have been
on another. The gateway sends the schema version on which the transaction first used the table, and
each shard remembers the version that last rewrote it.

## Arming

From the first moment of arming, each commit is checked against the shadows. One wait for the
earlier, unchecked commits is not enough. An unchecked commit U and a checked commit C can take the
same new unique value, because the shadow does not show U when C is checked. After U is applied the
misfit count is still zero, and the shard would vote with a duplicate on its way. So the leader
waits for the log twice, and counts misfits after the second wait.

The check never waits for a lock, and looks at no more than 10,000 rows. In doubt a write "does not
fit", which costs the merge one attempt and the write one decision.

## Readiness is not logged

The plan logged READY. A leader can find the same out with one log entry, at which every replica
notes its digests, so a new leader just asks again. That leaves no logged state to go stale when a
branch replaces a switch's trees. ARMED is logged, because it is a promise.
