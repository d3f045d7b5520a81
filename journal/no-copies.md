# A branch stores only what it cannot compute

## The problem

Each branch that changed a type or added a generated column copied the table and all its indexes. Twenty-five of them took 22 times the disk of a plain branch, and the feed then took 4,500 changes a second.
Two equal generated columns did not even share a copy, since their ids differ. At full size that copy was the alter phase, 67 s of a cycle of 202. And after a merge, a branch that had converted the merged column lagged for 30 s while it copied the table again.

## What was built

The [interim table](one-build-for-a-migration.md) already showed the right rows and misfits by translating production's. For cheap edits it is now final. Its indexes and rules are written over production's columns, so no definition
names a branch's column, and equal ones are one tree. An index whose values stay is production's own.

| Trap | What is done |
| --- | --- |
| A row that fails a conversion stays in production's indexes, and could pose as a duplicate | A unique index that production does not enforce gets the predicate "every conversion succeeds". Any other index gets it for the conversions that it computes, or each read would pass over its misfits |
| A value that cannot fail was never computed by anything | It gets a rule too. No statement waits for that, and it shares its pass with the new indexes |
| Replicas choose trees while they apply their logs | A flag in the branch's anchor, and one in the command that brings production's events, for branches without edits and for the mirror's shadows |
| Two costly columns differ only in their ids | The later branch reads the oldest equal copy through a renaming. Ids by position would have been simpler, but the mirror could then not adopt the copy for a merge |

## Across a merge

| Option | Verdict |
| --- | --- |
| Keep the old table as a copy of the new, as before | Doubles the disk until the last older branch rebases, and sets aside values that only the old type cannot hold. Kept for branches of 0.5.0, and for costly ways back |
| Build each branch's trees over the mirror's shadow while production builds | 25 builds for each merge, also for one that is cancelled. Not built |
| **Plan the table over the new rows, and give each old tree the new definition** | At the swap both tables show the same rows, so the tree that did a job has the entries of the one that will. A rule with no predecessor starts empty |

A tree can take only one new definition, so branches claim trees in turn, and those of 0.5.0 first. A branch that loses a claim is held and rebuilds, as all did before.

The mirror used to adopt the merging branch's copy. Now it builds the rows itself while production does, and keeps every index that has the right entries, the branch's new one included. So it has less to do than production, and the swap does not wait for it.
The price is in reverts: the old rows are no longer there, so the revert of a merge that copied holds the feed while the mirror builds them. Before, it did so only if no older branch had kept them.

## Measured

The build before and this one took turns on a quiet machine, three times each, with [4 million rows on one shard](figures-before-0.6.0.md#branches-that-rewrite-one-table). The old one had a single branch, and the new one 25.

| Seconds | Before | Now |
| --- | --- | --- |
| Alter | 3.15, 2.28, 2.34 | 0.76, 0.84, 0.82 |
| Merge | 2.31, 1.90, 2.07 | 2.42, 2.77, 2.70 |

The alter phase no longer writes the rows, so it does less work. The merge is slower there, probably because the mirror now builds beside production on the same eight cores, and 24 more branches are probed. The two were not timed apart.
What each change gains by itself, and three replicas on machines of two cores, were not measured.

## Reads

Translating each row costs a scan about as much as reading it. So a query without locks is compiled a second time, with the conversions put in place of the columns, and runs on the stored rows. It then computes only what it uses.
That needs all rows to be alike, so a table with own rows or misfits is translated row by row, into one buffer.

Processor time of all nodes, with 3 million rows of the standard table on one shard of one replica. The two branches took turns on three cores of a full machine, so single runs differ by a third.
The copy was forced by one more `smallint` column.

| The standard change | Computed | Copied |
| --- | --- | --- |
| By key, µs | 375, 321, 358 | 416, 384, 284 |
| An account's 100 rows, µs | 1,130, 995, 1,030 | 1,005, 735, 1,410 |
| 20 rows through the new index, µs | 855, 825, 855 | 930, 760, 1,430 |
| A scan with a filter, ns a row | 307, 227, 215 | 228, 210, 232 |
| A scan that sums the new column, ns a row | 215, 177, 195 | 193, 187, 193 |

What is cheap was then chosen by scans that aggregate one computed column, four of each. A copy with seven such columns has longer rows, which favours computing.

| Value | Time against the copy's |
| --- | --- |
| `amount::bigint * 100` | 0.73 |
| `amount::numeric(14, 2)` | 0.75 |
| `amount * 0.01` | 0.85 |
| `status::varchar(12)` | 0.72 |
| `amount::text` | 1.13 |
| `upper(status)` | 1.15 |
| `(amount / 100.0)::numeric(14, 2)` | 1.85, and 2.2 as the table's only edit |

So the division of a `numeric` is still copied, though it is the usual way to turn cents into a price. A quotient has at least 16 digits before it is rounded again. The other functions on the list were not timed, and neither was a table with own rows or misfits.

## Wrong guesses

- The first of those scans all gave 1.0. Both branches were copies: two `||` in one value earn it a bound, and a bounded value counts as costly.
- The mirror asked every merge for its way back, to decide whether to keep indexes. A revert that brings a dropped table back has none, and the question stopped the replica. The simulation of reverts found it in 15 seeds.
- A branch that had just merged showed production's values in a new column with a default, and its twin the default. Both are defensible until the rebase a moment later, and the twin's was kept.
