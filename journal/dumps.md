# Letting pg_dump read a cluster

## The problem

`pg_dump` failed at its first statement, so the only way out was `anabranch schema` and a `COPY` for each table. We logged what versions 15, 16 and 18 send to PostgreSQL 15, about 70 statements each, and replayed that.
The query algebra ran all of them once about 30 more catalogs existed, most of them empty. Nothing matches a query's text. The rest was `tableoid`, `PREPARE`, `LOCK`, an empty search path, and sequences read as tables.

## Placement

A dump creates a table without its primary key, so the usual rule would shard it by its first column. PostgreSQL refuses `WITH (shard_key = ...)`, and pg_dump prints no setting of ours. Only the last was built.

| carrier | why not |
| --- | --- |
| A comment | It is the user's, and comes in a later statement than the table. |
| A tablespace or a security label | PostgreSQL refuses one that it does not have. |
| A column's `n_distinct_inherited`, which PostgreSQL keeps and here never reads | Nobody could tell what it means, and it too comes after the table is placed. |
| **A check that always holds** | Chosen. It stands inside `CREATE TABLE`, says what it is, and follows a rename in PostgreSQL. |

Migration tools would try to drop a check that they did not make, so only a session with pg_dump's settings sees it. We first asked for its empty search path too, but with `--table` its first query, which takes the snapshot, runs under the usual one.

## A live branch

A live branch gets production's commits shard by shard, so a snapshot of it can hold half a transfer. We first sent a warning. The test showed that pg_dump prints a server's warnings only with `--verbose`,
so the dump would have been wrong in silence.

| option | verdict |
| --- | --- |
| Refuse unless the branch is paused | Right, but a migration tool that dumps the schema after each step would fail. |
| The gateway pauses and resumes | A gateway that dies leaves the branch paused, and its resume can undo a user's pause. |
| **One task of the catalog pauses, waits and resumes** | Chosen. It takes its turn in the branch's queue, and a new leader runs it to its end. |

The gateway does not trust the task's timing. Each shard says at which cut it stood in the snapshot, and the snapshot counts only if all name one.

## Smaller things

- A branch's counters know nothing of production's, so a dump of a fresh branch would have restarted each sequence at 1. There the sequence also reads the column's highest value.
- A first dump revoked the rights on PostgreSQL's schema `public`, since ours listed none, and named an owner that PostgreSQL lacked. pg_dump leaves out an owner whose name is empty.
- With 185 tables, reading the indexes took 6.0 s of a dump's 6.9 s, since subqueries passed over all of `pg_attribute` for each index. A catalog now finds rows by a number, and the dump took 3.4 s, or 8.5 s on nodes that had just started. Each is one run on a busy machine.
- A snapshot lived an hour. It now lives a day, since a replica that is short of disk drops it anyway.

## Faults

A second reader killed the catalog's leader, a branch shard's, production's and the gateway, each 20 to 70 ms into the snapshot of a live branch, beside commits on both shards. Each snapshot that was given held whole transactions.
The feed went on at once, or after the 20 s where the gateway died. Three dumps at once, and a lock among them, held too. These were single runs by hand. Two caveats turned out to be [wrong dumps](bugs/branch-dump-lacked-rows-and-repeated-numbers.md).
