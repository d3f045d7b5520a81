# Encoding an enum once

Every column and constant of an enum encoded all its values, so [a long enum filled the schema](bugs/a-long-enum-fills-the-schema.md). Decoding already shared one object.

| option | result |
| --- | --- |
| A column holds only the type's id | Not built. Evaluators and stored trees would need a schema at hand. |
| The first place holds the enum, and later ones its number | Not built. A table's bytes would depend on what came before, and `Wire` keeps, shares, skips and sorts parts by their bytes. |
| **Each place holds a SHA-256, and the enums follow the value** | Built, as `Appendix`. An enum under 128 bytes stays in its place, and old bytes read as they are. |

These are encoded bytes, for 100 tables that each have two columns and one default of an enum of 249 values:

| | before | after |
| --- | --- | --- |
| one table alone | 11,755 | 4,086 |
| the schema | 1,180,184 | 24,023 |
| the change of `ADD VALUE` | 8,236,385 | 123,859 |

## The limit cannot count it once

We expected to. But a store has a record for each tree, each with its own appendix, and a change of the enum writes them all in one batch.
We filled nodes of 768MB and four shards with such tables, and then added a value on a branch and merged it, once for each cell:

| times that the enum counts | 249 values of 2 bytes | 990 values of 60 bytes |
| --- | --- | --- |
| 6 for each table | 1,466 tables: the branch node ran out of heap | 96: production did |
| about 12 | 800: production did | 50: production did |
| about 20 | | 30: passed |
| **16 for each table, column, index and check** | 226: passed | 12: passed |

Columns count because an older branch can have a guard for each. The last row also passed with an older branch, a revert, a rebase and `kill -9`, and with 53 tables of 12 such columns.
So about 90 tables became 226. More would need the store to keep enums apart from its trees, in seeds and backups too. That was not tried, and we read the cause from the code, not from a heap dump.

`BranchRoom` [counts the enum for each tree of a branch](bugs/indexes-on-a-long-enum-kill-a-branch-node.md), but not for an altered table's copy, so we suspected that a branch node could still run out of heap.
On nodes of 768MB with four shards and one replica, each branch rewrote a table of 200 rows with 31 indexes on an enum of 900 values of 60 bytes: beside the branch to be merged, 12 were admitted with plain or unique indexes, 57 if each also dropped the indexes, and 58 if each made that column `text`, paused or not.
In one run of each of these five, no node ran out of heap through a lossy merge and two rounds of `kill -9`, and those branches kept the right counts and sums.

## Reading old bytes was not enough

A folder of 0.3.0 with a long enum, left by `kill -9`, opened with every row. Then no branch was fed: "production has lost writes that the mirror holds".
Production applies its last commands again and encodes their entries of the change log anew, and the mirror knows that log by a checksum of its bytes.
So an entry from before the upgrade is written without an appendix. The released folder `long_enum` holds this. Any later change to how a `SchemaChange` is written must do the same.
