# Sequences and domains

## The problem

A dump never says `serial`. It creates a sequence, gives it an owner, and sets the column's default, so no dump with a serial column loaded. Of six public schemas,
three had named sequences, and the lack of domains blocked 73 of Kill Bill's statements.

## One place in the schema

Enums, comments and namespaces each have their own field in `Schema` and `SchemaChange`, which a dozen methods must pass on. Sequences, domains and views would have made that six.
They share one field instead, a list of the sealed `Definition`, with one diff, one three-way merge and one check of what a merged or reverted schema lacks.

## How a default knows its sequence

| option | why not |
| --- | --- |
| Fold the dump's three statements back into a serial column | The counter would change its id halfway, so values drawn before could repeat. Shared sequences and `'INV-' \|\| nextval(...)` would still need the general form. |
| By id, as for enums | Two branches that ran one migration have two ids for one sequence. For enums that takes a restating of both sides' edits before the tables can be compared. |
| **By name** | Twins are equal as they stand. A rename rewrites the defaults, and a default whose name is gone after a merge is a conflict. |

Only a gateway evaluates the call. Where a shard would compute a default (the hidden copy of a dropped column, `ON DELETE SET DEFAULT`), it counts as a serial column's does.

## What the counter counts

A serial column's counter holds how many values were taken, and the value is `start + n * increment`. That cannot serve `ALTER SEQUENCE`: after 100 values at a step of 7,
a step of 1 would go on from 101, below the 694 given already. A sequence's counter holds the value itself, and a lease takes `increment` positions for each. No edit can then
take it back, whichever definition a stale gateway uses. Shards, their copies of the counters and backups are unchanged, since a counter was only ever a number under an id.

Two things were found by reading, before any test:

- A rebase gives a twin sequence production's id. Its counter on the branch would have begun again, under the branch's own rows. The alias that twin tables use now covers it.
- Older dumps have a `bigint` sequence behind an `integer` column. A branch starts at the far end of the type, so its first insert would have overflowed. The start goes by the narrowest column.

## Domains

Rows are checked, built and listed as misfits by `Table.checks`. A domain as a real type would have had to reach all of those, and every cast. As a mere shorthand it could not be
altered, and dropping it would have gone unnoticed. So a column keeps the domain that it was declared with, and the table holds a marked copy of each check, which printing leaves out.
The price is that a cast to a constrained domain is refused.
