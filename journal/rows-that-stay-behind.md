# Telling a migration's rows from a test's

## The problem

A merge carries no rows. That is right for what tests wrote, and wrong for what a migration wrote. Up to 0.3.0 the gateway's planner looked for three shapes of statement, each
added after a bug. A model-run trial with Django and `examples/pull-request.sh` then left 500,000 of 1,000,000 invoices in the wrong currency, with every step exiting 0
([the bug](bugs/data-migration-merges-without-its-data.md)). In three public applications, 96 of 1,203 migrations change data, and 17 of those do it in application code, whose statements look like any test's.

So a statement's shape cannot decide. What differs is when a row was written, and what it changed. [The rules](../docs/merging.md#what-a-request-refuses) use only that.

## Where the facts come from

| option | verdict |
| --- | --- |
| More shapes in the planner | Every new form of write is a new hole: `COPY`, joins, writes in `WITH`, cascades. The notes of a transaction with DDL were never even sent |
| Compare own rows with production's at the request | Needs a scan as large as the writes, knows no order, and sees nothing after a reset |
| Each shard notes, in the batch that applies a commit, which tables it wrote and which new columns it changed | Chosen. All writes pass there, slices of large ones too. It is replicated state, so failovers and restarts need no code |

The record is bounded by the schema, and is stored only when it changes, so a second commit to a table writes nothing more. While a table has a new column that nothing has filled, each row written to it costs one more read, to
learn whether production has that row. Updates by key no longer need a transaction and a note, as they did. Neither was timed.

One fact leaves no row: an `UPDATE` by no key that matched nothing. The planner still notes that, which also gives the `USING` for the message.

## Order across shards

DDL is easy, since every shard swaps. A commit that rides the DDL is prepared at that moment, so tables with a commit under way count as written.

A row of history lands on one shard, and the rows before it on any.

| option | verdict |
| --- | --- |
| Compare commit times | No answer may depend on a clock |
| Compare stamps | The first guess. But commits on one shard each take no common stamp, so two in a row on different shards have no order |
| Count all rows once any history is written | Simple, and refuses everybody who migrates, tests and then requests. Kept only for history tables of unknown names |
| The gateway tells every shard before the history commits | Chosen. One log entry a shard for each row of history |

Telling them afterwards would lose the order if the gateway died in between. Telling them before can only accuse a commit that then fails. The note names the tables that its own transaction wrote.

## What ends a finding

The old notes lived with the own rows, and a reset discarded both. But a history that is kept, or written again with a tool's `--fake`, would then list a migration whose rows exist nowhere. So the record has a key of its own, and a
table that history has followed stays marked for the branch's life. The mark names that transaction. A merge keeps the marks that it left behind, and later requests pass over those. The catalog thus never has to tell the shards
anything, and a merge still needs no branch cluster.

Tests after a request must not block it. The request's findings are stored with the merge, and a request for the same revision looks for fills only in the tables found then. Rows before DDL or history always count, since tests cause neither.

## What it still gets wrong

- Rows written by hand after the last DDL, in old columns, with nothing destroyed and no tool, pass for a test's. They are counted in the diff.
- Tests between two migrations on one branch count as the second's work.
- `record-migrations` tidies the branch's history as a client, so rows written between a merge and its recording count against that branch's next request.
- Earlier releases kept no order, so all their rows count. The record starts at the log entry that changes the shard's rules, because replicas replay different lengths of the old log.
