# Commits: applied once, on all shards or none

## Retries

A gateway whose shard goes silent cannot tell a lost request from a lost answer. Answering `40003`
would be honest, but every failover would then reach clients. So the gateway sends the request
again, and the shard makes that safe.

| option | why not |
| --- | --- |
| A record for each commit, expired by age | At 750 writes/s and ten minutes, 450,000 records a shard. |
| A record for each connection | Grows with short connections. |
| **A record for each slot** | Chosen. A gateway reuses slots, so records follow its concurrency. |

The record holds the reply, so a repeated `UPDATE ... RETURNING` gives the first result. Two cases
need more than that:

- **The retry fails, and the original arrives later.** The client has been told "not committed", and
  the late copy would commit. So when a request is marked as a repeat, even an error is logged as
  the slot's outcome.
- **The record has expired.** Expiry goes by the wall clock, which safety must not depend on. Each
  request carries a log index from before its first copy. If the shard has forgotten anything newer
  than that index, it refuses rather than guess.

Inside a transaction, each request has a step number and says which earlier steps to keep. The shard
undoes the rest first. Retries, statement rollback and savepoints are that one rule, and a lost
"undo" message is harmless.

## Across shards

This design was later replaced by [one round](one-round-commits.md).

One participant decides, and its commit entry is the decision record. A shard also drives the
others, so the gateway sends one request, and a dead gateway leaves nothing prepared for long.

The plan was for an orphaned participant to write ABORT to the decision record. That record turned
out to be unnecessary. A transaction can be decided only from one leader's memory, under a token that
is never issued again. If a confirmed leader has it neither in memory nor in its log, as a decision or a copy, it can never
commit, so the participant just asks.

Reads wait for a prepared transaction that wrote what they read. Without that wait each key would
still be linearizable, but a client could see a transfer on one shard and then miss it on the next.

### Round trips

On machines 2 ms apart, idle p99 was 20.5 ms against a target of 15. One write in twenty was a
transaction on two shards, so the p99 is theirs, and each took eight round trips: two statements,
three Raft rounds and three calls.

| option | round trips | verdict |
| --- | --- | --- |
| The decider drives | 8 | Kept for three shards or more. |
| **The participant drives**: it prepares, asks for the decision, and applies it | 7 | Chosen for two shards. The records and the recovery are the same. |
| The gateway also calls each participant, to start it early and to hear its position | 7 | Serves any number of shards. But a refusal can then reach the gateway by two ways, or leave a shard prepared that nobody tells. |
| All prepare at once, and that is the decision | 6 | Cuts and recovery rest on one decision record, and would both need a new design. |
| Acknowledge at the decision | 6 | The client would lack positions, by which it knows whether a branch has its commit. |

With each message between nodes delayed by 1 ms in a scratch build, on a busy machine, the upper
quartile of 400 two-row transactions, about half of them on two shards, was 24.9, 24.0 and 23.2 ms
when the decider drove, and 21.4, 21.0 and 21.3 ms when the participant did. Seven round trips are
14 ms before any sync or work, so the target is out of reach for that load.

The participant now prepares before it knows that the decider is there. If no request can have
reached the decider, it aborts by itself. If the decider is only silent, the rows stay prepared until
it answers, and the client may get `40003` where it might have got `40001`.

## Changes of leader

Open transactions are [saved in the log](saved-transactions.md) for the next leader.

## What went wrong

The router first gave each try the call's whole patience, and left a leader only for a newer one.
A test that dropped one message between two healthy leaders kept a transaction prepared for 20
seconds, and its client got `40003`. A try now times out after 2 seconds, doubling each time.

Cursors first died with the term, like everything else in the leader's memory. The fault checker
then saw a plain `SELECT` of 10,000 rows fail with `40001` while every node was up, because
leadership had gone back to the preferred replica. A snapshot that a confirmed leader took stays
right, so cursors now belong to the replica, and later pages are fetched from it by name.
