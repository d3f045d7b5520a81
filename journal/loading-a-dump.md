# Loading a dump

## The problem

A dump creates bare tables, copies the rows, and then adds every key, index and foreign key. Production refuses DDL on a filled table, so nothing but a schema without rows could be loaded.
With 0.3.0, none of the 185 tables of Lago's `structure.sql` was created.

## How a statement runs

| option | verdict |
| --- | --- |
| Make a branch, edit it and merge it, for each statement | Needs the branch cluster and a mirror of rows that are still arriving, and builds each index twice. Not tried. |
| Collect the DDL until the session ends | A statement would report success before its rows were checked. Not tried. |
| **The switch that direct DDL uses, without its demand for empty tables** | It is the merge's own build, verification and swap. It lacked only the check for disk, and errors that name the row. |

Nothing is kept for a revert. Each of hundreds of statements on a table would end the chance of the one before.

## The shard key of a table that has no key yet

Rows must go somewhere before the primary key is known, so they go by the first column. That is right for `id` first, and for a tenant first. It is wrong for
`(id, tenant)` with the key `(tenant, id)`, whose foreign keys would then cross shards.

| option | verdict |
| --- | --- |
| Move the rows when the key comes | No mechanism moves rows between shards. A copy by the gateway would lose concurrent writes. |
| Let loading imply a single shard | Quietly gives a large, well keyed database one shard, for life. |
| Alter the shard key of an empty table | An open transaction is carried across a swap, and so are a branch's own rows across a rebase. Both would stay on the wrong shard. |
| **Replace an empty table by one with a new id** | Those meet a dropped table, which is handled already. Columns keep their ids, so sequences, views and comments follow. |

A filled table warns, or refuses with the way out: the schema first, then the rows. The first version took any table sharded by its first column for undecided.
That would have overruled a shard key that a dump of Anabranch states, so the stored key now says whether it is provisional.

## What is skipped

A statement is skipped only if no answer can depend on it, and only while loading. Privileges are the doubtful case: refusing them would stop nearly every dump, so they warn.
The warning did not show at first, because a dump sets `client_min_messages = warning` and everything from DDL was sent as a notice.
A GIN index changes no answer either, but whoever made it expects quick queries, so it is refused.

## Public schemas

Three shards with one replica, before views had landed. No file was edited.

| schema | tables created | statements that ran | the commonest refusals |
| --- | --: | --: | --- |
| Lago | 184 of 185 | 3,676 of 3,856 | views 108, triggers 28, GIN 20 |
| OpenStreetMap | 55 of 57 | 394 of 416 | PostGIS, GiST and GIN |
| FasT | 56 of 59 | 422 of 455 | `point`, an array of an enum |
| CSIS | 102 of 103 | 356 of 405 | partitions |
| Pagila | 11 of 71 | 190 of 482 | `uuidv7()` of PostgreSQL 18, partitions, triggers |

A statement that changes the schema took 50 to 95 ms on a machine with twice as much work as cores, and Lago three minutes in all.
