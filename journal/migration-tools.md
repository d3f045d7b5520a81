# Migration tools with their defaults

## The problem

We gave eight real tools a project of three migrations each. Two, Knex and Flyway, got through both merges. Each of the others stopped at its
own bookkeeping or at reflection.

| tool | stopped at |
| --- | --- |
| Django | `django_content_type`, with a unique key that lacks the shard key; `varchar_pattern_ops`; `array_agg` and `WITH ORDINALITY` |
| Alembic | `INSERT ... RETURNING` and `UPDATE` on the history table, in the transaction that creates it |
| TypeORM | reflection, as soon as a migration used its schema builder |
| Sequelize | `array_agg` |
| Drizzle | `CREATE SCHEMA`; the sequence options that it writes for every identity column |
| Liquibase | a history table with no primary key |

The options below were weighed, and only the chosen ones built. None is on a timed path.

## Rows of a table that does not exist yet

Such inserts used to wait, as statements, for the commit. Alembic runs all its migrations in one transaction, and checks the row count of each update of its version.

| option | why not |
| --- | --- |
| Queue updates too, and answer that one row changed | A made-up answer |
| Create the table early on the shards | A rollback must then drop it, and a crash leaves it behind |
| Hold the rows on the gateway | chosen |

Nobody else can see the table, so no lock or snapshot is needed. The planner already ran queries over rows on the gateway, for the catalogs. Serial values are counted
there too, and the real counter is moved past them when it gets its id. The rows ride the switch as before. Constraints are still checked only then, because
the code that words their errors is the shard's.

## Two keys with no column in common

| option | why not |
| --- | --- |
| Accept the constraint and check it on each shard | Duplicates would get in |
| Unique indexes across shards | Every insert becomes a transaction on two shards, in the feed and the merge too |
| Keep any such table on one shard | A billion-row table would land on one shard because of one word in its DDL |
| Keep `django_content_type` on one shard | chosen |

Liquibase's history could have had a hidden key, which every `SELECT *`, `COPY` and report would have to hide. It has a natural one, so it gets that.

A table's placement is part of its definition. Six places copied a table with its constructor, and one that forgot the placement would have routed rows to the wrong shard.
So no constructor leaves it out.

## Schemas

Treating `CREATE SCHEMA` as nothing and folding `drizzle.t` into `public` would have made the catalogs lie. Full schemas would have changed every place that knows a table by its name:
conflicts, misfits, reports. So schemas are real, but a name is unique across them. A schema that holds a table exists by definition, which leaves no conflict to report.

## Arrays in the catalogs

Holding arrays as text was enough for psql and JDBC. Other drivers decode by type: psycopg turns `name[]` into a list, and Sequelize relies on node-postgres leaving `name[]` a string
while it parses `text[]`. So a gateway value now carries the type that clients are told, through subqueries and aggregates. Shards and stored data know nothing of it.

## Newer versions

Debian's Django and SQLAlchemy are years old, so we also ran the newest once. SQLAlchemy 2.1 needed `pg_opclass`, and a JSON value's type to survive a `CASE`. Django 6.0 passed our project,
and would have failed any real one: it fills `django_content_type` through `unnest` as soon as an application has two models. We found that only with a longer migration.
Drizzle's introspection needed `LATERAL` and `DISTINCT ON`.
