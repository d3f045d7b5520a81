# Old and new code together

## The problem

The [check of statements](checking-statements.md) says that a rename or a fill would break the deployed code, and then leaves two ways: errors until the deploy, or four merges and a backfill.
Both versions of the code must work for as long as a deploy takes, which may be longer than the chance to revert.

## Where the overlap lives

Only the last was built. The others were rejected on reading the code, so they have no numbers.

| option | why not, or why |
| --- | --- |
| A view under the old name, and a generated column | Views take no writes, and a generated column takes no value from new code |
| Gateways get it from the catalog | It would not swap with the schema, so a statement between the two would fail or go stale |
| A part of the schema that everyone has | Diffs, the three-way merge, rebases and dumps would each have to leave it out, and its end would be a change for every branch |
| **A part of the stored table, like a [revert's hidden columns](reverts.md)** | It swaps, is restored and is seeded with the table. One function already strips such things for the catalog and branches. Gateways now strip less |

The merge's window remembers the stored tables, so it holds the overlap too. When its time is up, one switch drops the hidden columns and leaves the overlap. The audit log calls that `merge.lapse`. The window then stays until a user finishes it.

## Who computes a fill

The first guess was that shards need nothing new, and that the gateway adds an assignment. But that would hold the input's own assignment, so `SET dollars = random()` would draw twice, and a cascade never passes a gateway.
So a shard computes it on the updated row, in the one place that `UPDATE`, joined updates and upserts share, and in a key's action. An insert reaches a shard as a whole row, which does not say what was given. There the gateway computes it.

A migration's `UPDATE` reads its column's old value and the columns of its constraints, so at first even `SET b = a * 2` was refused as a rewrite from itself. A fill is now only its condition and its value.

## A revert

An added column may hold what the merge gave it, or what the fill gives for the row as it is now. No write has to keep a mark current for that.
In a column that existed before, old code may have written that very value, so it stays instead of going back.
If the column had another type, the revert at first took the value from before the merge. That lost what old code had written: `SET n = 5, total = 10` came back with the total 4. Such a value now needs `--fill`.

## The finish

It is the merge's check again, on a change that takes the overlap away. So no statement pays for noting that it used an old name. It cannot see a cascade.

## What is refused

A name that would mean two things. A column that is rewritten from itself, since nothing tells old code's dollars from new code's cents. A fill whose input is gone. A filled key, which would move rows or set off actions that the gateway has not planned.

## The test

`OverlapSimulationTest` lets old and new code write one table in seven ways across merges, lapses, reverts and finishes, while machines fail and replicas move. With the fill left out of upserts, all 12 seeds failed.
Its gateways do not answer the check of statements, so `OverlapTest` covers that, with cascades, a backfill and a prepared statement.

On a cluster of two shards and three replicas, five old and three new psycopg clients ran 20,175 prepared statements, transactions and `COPY`s across two swaps, a revert, a lapse and a finish. Two shard leaders, the catalog's leader and the gateway were killed.
All 6,209 rows were what the clients had been told, and no statement failed for a name. A restore of that run brought back both overlaps.

[Two versions of a Django application](../regressions/merges/two-versions-of-a-django-application-overlap.py) run side by side across a renamed table and field, a fill and a failover, and may get no error.
That script first renamed the model, and the request was refused: `RenameModel` also updates its content type, which is a column rewritten from itself. The refusal stays, since old code would not find its content type, and would create a second one.

## Left undone

- A merge that live statements have blocked must be cancelled to gain an overlap, and builds again. The overlap is in the plan that the shards hold.
- Nothing is computed backwards, so a merge cannot drop the input in the same step.
- Its cost to a write was not measured. A table without an overlap pays one test for null.
