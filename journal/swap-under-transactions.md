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

## One rule for every write

The gateway had a rule of its own for a `COPY` that met a swap: later rows went to the same columns, and new columns got their default. Across a merge that
filled a new column from two dropped ones, `COPY 100000` was acknowledged and 62,854 rows had lost their values. A small `COPY` also skipped a `USING amount * 100`.

Mending that rule would have kept two translators. Instead the gateway goes on sending rows in the schema in which the `COPY` began, and the shard takes them through the swaps
since, exactly as it does an open transaction's earlier writes (`CrossedSwaps`). Looking for siblings found three more ways to write a stale value: a transaction that had only read before the swap, one that had read
another table, and a swap that fills a column or exchanges two names. Those values are in the client's hands and cannot be translated, so the write fails with `40001`.
