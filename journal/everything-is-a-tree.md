# One mechanism for indexes, shadows, derived tables and pauses

## Problem

The plan had a *physical table* as its unit: one layout, with its rows and all its indexes, counted by reference. Listing
what 25 branches do to one table showed two faults in that, before any code existed:

- A branch that only adds an index, or drops one, would need a whole physical table. Twenty-five such branches would be 25
  copies, against a goal of one mirror plus what was really rewritten.
- Indexes, shadows, derived tables, misfit lists, overlays and paused before-images would each need their own code for
  building, maintaining, counting references and recovering.

## Options

| Option | For | Against |
| --- | --- | --- |
| Physical tables with reference counts | As planned | The copies above; a count that is wrong after a crash leaks or loses a table |
| Translate every branch on read | No disk, instant `ALTER` | No index on a new column, no exact misfits, no rehearsal of the merge |
| A forest of trees, each a pure function of its source | One builder, one maintenance path | Definitions must be rewritten when production swaps |

These were weighed on paper. Only the third was built.

## Choice

The replicated state names a forest. A command changes a small immutable value, and the forest is recomputed from it as
"all that is reachable"; the store builds what is new and deletes what is gone. There are no counts to get wrong.

Trees are looked up by definition, which gave three features with no code of their own:

- Branches with the same edit share its table.
- When production starts a merge, the mirror asks for the same definition that the branch already has, and so adopts it.
- A branch that renames columns asks for indexes that, once its names are substituted away, are production's own.

A pause is a freeze of some trees. Since indexes and misfit lists are trees, they are frozen by the same code.

## What was wrong at first

The first sketch derived every index straight from production's rows. Under a new primary key, two colliding rows then give
the same index entry, and deleting one removes the other's. Indexes now derive from the translated rows, where only one of
the two shows. That also means that a swap changes one definition (the shadow becomes a root) and none of its indexes.
