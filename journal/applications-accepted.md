# Do applications run? An independent check before 0.4.0

Joins, foreign keys and dumps were tested mostly by those who wrote them. This model-run check used other people's clients and schemas.
It ran on two shards of one replica, on three cores of an overloaded machine, so nothing was timed.

## Rails

Active Record could not connect, because it sets `IntervalStyle` to `iso_8601`.

| option | verdict |
| --- | --- |
| Accept the setting and ignore it | Not tried: Rails parses intervals only in that style |
| Print result columns in that style, on the gateway | Not tried: `span::text` and `to_jsonb(span)`, which shards compute, would differ |
| **Send the style with the session's zone** | Chosen. Stored expressions keep the first style, so no stored format changes |

Then one small application was compared with PostgreSQL, line by line. It is now `RailsTest`.

| what differed | cause |
| --- | --- |
| A uniqueness validation that ignores case passed a duplicate | Rails uses `lower` only if `pg_proc` lists it for the type. A first attempt added the row and still failed: the cast to `oidvector` was skipped as one that keeps the bytes, so the two vectors printed alike and started at different subscripts |
| The schema dump lost a check's expression | Rails 6.1 looks for the double parentheses that PostgreSQL prints |
| On 7.2, a nested transaction that failed took the outer one with it | It sends `ROLLBACK AND CHAIN` in place of a savepoint if the outer one has done nothing yet. That was refused |

All three are fixed. 7.2 was run outside the tests, on a branch, with enums, generated columns and fixtures too. Its `create_enum` and its check of fixtures need `DO`.
Its schema dump lists no extensions, and prints two expressions with fewer parentheses and casts. Prisma's own tools were not tried.

## Public schemas

Each was loaded by psql into a branch, with `anabranch.loading` and the placement `single`. Only Chinook's lines that make its database were removed.

| schema | tables | statements refused | for |
| --- | --: | --: | --- |
| Lago | 184 of 185 | 68 | triggers, GIN, partitions, functions |
| Synapse | 132 of 134 | 9 | `tsvector`, GIN, a trigger |
| Documenso's migrations | 58 of 58 | 35 | functions, GIN, and twice `DROP SEQUENCE` after a serial column's `DROP DEFAULT` |
| Feedbin | 41 of 43 | 23 | `hstore` |
| Plausible | 36 of 42 | 55 | `citext`, an unlogged table |
| Umami's migrations | 31 of 31 | 0 | |
| listmonk | 18 of 18 | 14 | materialized views |
| Northwind, with rows | 14 of 14 | 0 | |
| Chinook, with rows | 11 of 11 | 24, now 0 | `N'...'`, which is now read. Its rows equal PostgreSQL's |

## TPC-C

Percona's sysbench-tpcc ran unchanged on two warehouses, with four clients at REPEATABLE READ. Meanwhile one merge added six foreign keys, another rebuilt the 602,935 order lines with a wider key, and that was reverted.
Each merge swapped at its first attempt. 1,836 transactions committed, with 354 retries that were spread over the whole run. All ten of its consistency checks passed on both warehouses.
Its other four keys do not follow the shard keys, and were left out. Two of the checks run subqueries for each of 30,000 customers, and took minutes.

## Prepared statements over several tables

46 statements were prepared through libpq: joins of each kind under `*`, subqueries, set operations, recursion and joined writes. They ran before and after each of 33 merges and its revert,
and were also prepared between the two. The merges retyped, swapped, moved, dropped and shadowed columns, changed keys, and replaced a table by a view.

Of 8,824 executions, none gave other rows than a new statement on PostgreSQL. 143 failed on both, and 255 got the documented `0A000` or `22003`.
31 differed at first, because the comparison matched columns by name; with columns matched by identity, those merges showed no difference.
Two more prepared joins ran 3,466 times beside the TPC-C run, and always saw whole orders.

A whole row as a value, as in `to_jsonb(c)`, got `42703`. It now gets `0A000`.

## sqllogictest

The sample was all of `select1` and `select2`, every seventh query of 77 `random` files, every eleventh of 82 `index` files, and a fortieth of the views of eight more.
The first two sets were sharded, and the rest on a single shard. Each answer was compared with the file's, in its order, and PostgreSQL decided where they differed.

| | queries |
| --- | --: |
| as in the file | 179,881 |
| as on PostgreSQL, but not as in the file | 90 |
| failed on both | 345 |
| failed only here | 5 |
| wrong | 0 |

The five overflow or divide by zero beside a constant NULL, [as before](one-algebra.md).
