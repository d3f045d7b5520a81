# Do the fixes of 0.4.0 hold for other forms?

Release 0.4.0 replaced several mechanisms that had lost data. A model that wrote none of them tried other forms of each bug, on clusters of one or two shards with one replica and no faults.

| subject | method | cases | found |
| --- | --- | --- | --- |
| A migration's rows | 26 kinds of write, each in six orders with DDL and history, and 28 more forms. Each must be refused | 184 | 6 passed, all [cascades from a tool's own table](bugs/data-migration-merges-without-its-data.md). Fixed |
| | | | 1 passed by design: a column is renamed and then updated, with no tool. The manual now warns of it |
| Updates as edits | Five random statements in a migration session, later rows in production, a merge and a revert, against PostgreSQL | 60 | Nothing. The 18 that PostgreSQL failed did not merge |
| Own writes across keys | Up to 45 random writes, merges and reverts of keys and their types, rebases, pauses and resets, against a model | 12 | Nothing. Five ended early on a branch that needed a rebase, and one on a table with no key |
| Types under checks and indexes | Up to three conversions, probed on the branch, after the merge, a rebase and the revert, against PostgreSQL | 180 drawn | [A column of a domain](bugs/retyped-column-changes-what-a-check-means.md) changed an index's meaning. Now refused |
| Locking cursors | 10 queries and 11 writes, with and without a key, on production and a branch | 440 | Nothing. 38 gave `0A000` |
| What an approver sees | Misfits of a foreign key, a domain, an update, an array and an index | 5 | No value was shown |
| Casts and `to_char` | Expressions, against PostgreSQL | 19 | `'{-1}'::oid[]` did not wrap. Fixed |

All three bugs lay where a fix met a feature of this same release: foreign keys, domains and arrays.

Two differences stay. We convert an array under a comparison that PostgreSQL then finds no operator for. And `TYPE d USING x::d` is refused for a domain with a check, like any cast to it.
