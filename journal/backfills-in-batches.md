# Backfills in batches

## The problem

Of 96 real migrations that change data, 21 update from a join or a subquery and 9 delete. None is a function of one row, so none can be an edit. As one statement on production each would lock a whole table,
and a client's own loop is not safe to restart for `SET n = n + 1`.

## Where the place is kept

| option | verdict |
| --- | --- |
| A file of the client's, or the catalog | Neither commits with the batch. After a lost answer nobody knows whether it ran |
| A mark on each row | Needs a column, so a merge before and after |
| A row of production for each shard, on that shard | Chosen. It commits with the batch on one shard, and a backup holds both alike. It costs a visible table, which is outside `public` so that tools do not offer to drop it |

Each batch locks that row first. So it waits for a commit whose answer was lost, and two commands can share a backfill.

The command is an SQL client, since it must have only the caller's rights. The catalog parses the statement, checks the role and writes the audit entry. So the HTTP API gives a plan and runs nothing.

## One shard at a time

A range of keys spans all shards, so finding its end would read a batch from each, and its commit would hold every shard's rows for the slowest. Instead `anabranch_shard_of(key) = N`, which was a filter already, now also routes.
The planner narrows a scan by only one list of alternatives, so a range between two composite keys is written out as one such list. The two row comparisons stay beside it, because `1.0` and `1.00` are one key with two texts.

## The size of a batch

| rule | from the row, rows/s | from another table | write p99 in ms: idle, then beside each | machine |
| --- | --- | --- | --- | --- |
| 10 ms a statement, at most 2,000 rows; 2 shards | 21,000 | 2,000 | 5.9, 8.2, 12.6 | busy |
| 10 ms more than the quickest; 4 shards, three runs | 40,000-42,000 | 12,000-13,000 | 6.1-8.7, 40-51, 6.7-7.5 | quiet |
| the same, at most 250 rows | 29,000 | 14,000 | 2.9, 11.1, 9.0 | busy |

The first rule failed on joins. One took 15 ms for 50 rows and 37 ms for 500, so it never grew past the least size. Under the second, plain batches seem to have grown until writes felt them.
The third is kept. The rows differ in machine and shards, so they show a direction and no more.

## Across reverts, renames and restores

Model-run testing held `SET n = n + 1` at a locked row, and then made five merges of names and enums, six reverts, and a restore with four such backfills. No row was changed twice.
Two fills of a column that was added again [skipped rows](bugs/backfill-skips-rows-of-a-column-added-again.md), and three renames ended the command with the wrong error. Reverting a wider key loses the place, though no row moves. That is safe, and stays.

## Ranges again

Beside 730 writes a second a shard did 2,000 rows a second, and on a crowded machine 240. The aim was 30,000, which plain updates by range had reached. A batch had at most 250 rows, since it
[named each key](bugs/backfill-on-an-indexed-column-rereads-the-table.md), and it paid for eight round trips and then rested for those too.

| option | verdict |
| --- | --- |
| Run it on the shard, with its place in the same commit | Not built. A shard cannot run a join or a subquery, which most real backfills have, so there would be two mechanisms |
| Have the planner prefer any closed range of the key | Not built. It would change the plans of users' statements |
| Hide the statement's condition from the planner | It would hide a join's too |
| **Wrap the ranges in `anabranch_few_keys`** | Chosen. It returns its argument, and the planner rates its ranges like a whole key. Before version 7 the ranges go bare, and an indexed condition may be slow |

The stored place is unchanged, so either release carries on the other's backfill.

**Wrong guess.** We expected ranges alone to do it. On the crowded machine they gave 240 to 4,200 rows a second: with round trips of 3 to 9 ms, "10 ms more than the quickest" kept a batch near its least size.
A write may now take as long as five round trips, which hold the rows anyway, and reading the next keys counts as rest. Batches there then had 1,500 to 2,000 rows.

A joined update chose each row's values with a `CASE` over its batch, which limited that to 85 rows for a key of two columns. The values now go by key, 2,048 rows at a time.

One shard of three replicas on 8 cores, beside 730 writes a second to another table, in turn with `40c02124`. The machine was slow and the nodes had just started. Each command ran for 6 to 8 s, which includes its own start.
A third run of each timed out while the host withheld the processors.

| | before: rows/s; the median second's write p99, ms | after |
| --- | --- | --- |
| plain updates of 1,000 rows by range, with rests | 8,200, 10,600; 50, 41 | 9,200, 10,900; 39, 44 |
| backfill from the row | 290, 720; 25, 23 | 6,400, 9,200; 30, 24 |
| backfill from another table | 470, 1,050; 15, 9 | 1,700, 2,800; 17, 13 |

On ten crowded cores, runs of 20 s gave 11,000 and 12,200 rows a second beside 18,700 and 19,700 for plain updates, at the same p99 of 22 to 25 ms. A join gave 1,950.
So 30,000 was never seen. A batch still spends about half as long on its place, its checks and its commit as on its write, and rests for that too.

The gain of the values by key was not timed apart from that of the ranges. A join still locks 256 rows a round trip, and the gateway handles each of its rows several times.
Larger batches of locks were not tried, since across shards a batch starts over when any of its rows is busy.
