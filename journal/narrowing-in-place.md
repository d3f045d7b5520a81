# Narrowing a number without a copy

## The problem

`bigint` to `int` changes no stored byte, yet a merge copied the table. A revert already made the same cast in place, as an exact one, with a rule that scans.
A merge could not simply use that cast. Its revert, older branches and the catalog's history all read the change, and know how to undo only a plain cast.

## Options

Only the last was built.

| option | against |
| --- | --- |
| A flag in the plan, by which `InPlace` takes a plain cast for a narrowing | The flag must also pass through the change log to every mirror and branch, as the one that keeps rows does |
| An exact cast from the edit on | The three-way merge, the printers and every rule of undoing would need to know both forms |
| **An exact cast only in the stored change, which remembers the plain one** | One more field in that cast, from version 7 |

`StoredChanges` already turns a stored change into the one that clients see, to leave out hidden columns. It now also gives the plain cast back. So the shards use the code of reverts, and all else sees what it saw before.

## What still copies

- **A table that also loses a column.** In place, that column would be purged later at 13 µs a row, where a copy takes about one. The undoing of the standard change is such a merge, so its figures stay comparable.
- **A column of the primary key.** Branches and the catalog take that for a change of key, while the shards would not.
- **A shorter `varchar`,** which cuts trailing spaces, and so can change bytes.

[The other migrations](other-migrations.md) have its time. Stories narrow their numbers at random, across reverts and faults, but seldom merge nothing else.
So 210 were played once with 15 times as many changes of type. A planted bug, which left the scan out, failed one of the first 60. Three others failed with and without this change:
each narrows a column and widens it again on one branch, which keeps both casts where the stories' model expects one or none.
