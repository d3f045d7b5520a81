# Importing a running PostgreSQL

## The problem

Nobody could try Anabranch on their own data without stopping their writes for a dump. The import had to be an ordinary client, survive the death of any party, and never show a wrong row.
Options without figures below were compared by reading, not built.

## One path for recovery

Every start, fault and piece of DDL begins a *round*: read the source's catalogs, drop what is outdated, create and copy what is missing, catch up, add the constraints, follow.
Each table has its own position, that of the snapshot at which it was copied, and the stream skips what the copy has. So a crash during the copy, a new table and `--recopy` are the same case.

| option for a table that was cut off | verdict |
| --- | --- |
| Go on at a new snapshot, by ranges of pages | Rows move between ranges. Replaying changes mends that, except for an unchanged large value of a row that was missed. |
| Go on by ranges of keys | The client would have to order every type as PostgreSQL does. |
| **Empty it and copy again** | Chosen. Only the death of the command or the source costs that; a fault of production costs one chunk, whose number commits with it. |

## Holding the tables

| option | verdict |
| --- | --- |
| A flag in `Table` | A new stored field, and a change of every table at the end, which each branch would have to take in. |
| State in the catalog | Gateways must not need the catalog to write, and a restore must bring back the state that fits its rows. |
| **A comment on the import's own table, and `anabranch.loading` as the right to write** | Chosen. No format changes. It commits with the tables' creation, so no gateway knows one without the other. |

The catalog answers `import status` by reading the import's row, with the request that reads a migration tool's history.

## The schema

`pg_dump` would need a program of the source's version, and gives a script where the import needs separate items that it can drop and add. So one query over the catalogs gives the items,
and production's own editor tries each in memory. The check therefore cannot disagree with production about what is supported.

## DDL

The stream's `Relation` message is not enough. `ALTER n TYPE int USING n * 100` changes every row and no message, and so does renaming an enum's value. An event trigger needs a superuser, and code on the source.
So each batch is preceded by a fingerprint of the catalogs, which are at least as new as the batch. A rewrite is told from `TRUNCATE` and `VACUUM FULL` by a new file *and* a new `xmin` of a column.
A truncation and a later change of a default look the same, and cost a needless copy.

A constraint that the source has dropped goes at once, and a new one comes only after catching up, since older rows need not fit it.

## Applying changes

Changes are netted by key, and each table then takes a delete, an upsert and a `COPY`. The first plan was to delete and copy every changed row, which can never meet a unique value twice. On three shards of three replicas, from psql:

| 4,000 random rows of 200,000 | ms |
| --- | --- |
| `DELETE ... IN`, and `COPY` | 321 to 338, and 15 to 20 |
| `INSERT ... ON CONFLICT DO UPDATE` | 62 to 66 |

So updates are upserts under a savepoint, and fall back to the first plan when a unique value passes between rows. Unchanged large values are read back from production, since an upsert cannot leave out a `NOT NULL` column.

## Other traps

- `TRUNCATE` hides rows from older snapshots. Each part of a copy checks the table's file afterwards, and the table waits for the next round if it has changed.
- The driver by itself confirms positions of keep-alives. Production, after a restart, would then be behind its slot, which is also how a restore is told. So only committed positions are confirmed, and an idle import commits one a second.
- PostgreSQL 18 refuses updates of a table with a generated column and a full replica identity, unless the publication includes such columns.

## What independent testing found

| what went wrong | why | now |
| --- | --- | --- |
| `finish` said "equal", and a row committed afterwards | The stream and the comparison show only what has committed. | It reads `pg_locks`, which has prepared transactions too, before it takes the log's last position. Locking the tables instead would need as many locks, and make a mistaken `finish` hold the source's writes. |
| Changes were skipped after the idle slot was advanced during a copy | PostgreSQL silently starts a stream at the slot's position, and that was checked only at a round's start. | It is checked once the stream holds the slot, and also against the end of the source's log. |
| A copy took chunks that production had lost for written | Any other number than the expected one counted as a repeat. | A table is noted as whole only if the chunks' numbers add up. |
| `finish` failed on a source with `default_transaction_read_only`, the usual way to stop writes | It could not drop its publication. | Its sessions turn that off. |
| A source's schema `anabranch` was left out, unlisted | It was taken for the import's own. | It is imported. |
| `port=` and `channel_binding=` in the URL were ignored | The driver has other names, and skips unknown ones. | They are translated, and others refused. |
| PostgreSQL refused a merge's "SQL for the source" | New tables had their placement. | That is left out. |

## Speed, and what binds

The aims were 500,000 rows a second copied, and twice the changes a second of PostgreSQL's subscriber. Both are missed: the figures are 0.7 to 0.8 of PostgreSQL's.
`scripts/import-speed FOLDER PORT` copies pgbench's 2 million accounts, and then applies a backlog of 80,000 of its transactions. Three runs, with everything on one machine of 32 cores:

| a second | three shards of three replicas | PostgreSQL 15's subscriber, with no standby |
| --- | --- | --- |
| rows copied | 266,000 to 315,000 | 316,000 to 462,000 |
| changes applied | 49,000 to 54,000 | 64,000 to 71,000 |

With 4 million rows the copy made 333,000 to 347,000 a second, beside 346,000 to 375,000. Those three runs were cut off before their changes.

| processor seconds | each of 3 shard nodes | the gateway | the command, with its start | wall |
| --- | --- | --- | --- | --- |
| copying 2 million rows | 20 to 24 | 13 to 14 | 9 to 11 | 6.4 to 7.5 |
| applying 320,000 changes | 3 to 4 | 5 to 6 | 8 to 9 | 5.9 to 6.5 |

- The copy is mostly `COPY`'s own cost, about 11 microseconds a row on each replica and 7 on the gateway, in processes that are still compiling. It kept 13 of the 32 cores busy. Other counts than 12 copiers and chunks of 512 KB were not timed.
- Changes wait for one connection: the gateway's processor time is nearly the whole wall time, and the shards' half of it. No profile was taken, but the upserts are text that it must parse and plan anew each time.
  A transaction cannot span connections, and batches that commit side by side would show moments that the source never had. The next thing to try is a `COPY` that replaces rows.
