# Keeping the indexes that a change does not touch

## Problem

A merge built every index of an altered table again. A table with twelve indexes merged at 26 MB/s of `COPY` text, against 94 to 141 for
the standard table, although the change touched none of them. An index outside the key costs about 0.9 µs a row, so no tuning of the
builder could close that.

## Options

| Option | Against |
| --- | --- |
| Copy the old index's entries in order, with no sort | By estimate 0.15 µs an entry, so twelve still cost more than the table |
| Let two trees of the store share one space | Freezes, exports and tallies would all need to know which of the two owns it |
| Keep the tree wherever a table is derived | A branch goes on without the rows that do not fit it, and the index would still have them. Production may also drop the index under a branch |
| Keep the tree in production only | A branch's altered table still builds all its indexes |

These were weighed on paper, and the last was built. Production swaps only when every row fits, so there the old index is exactly the new one.

## How it works

An index is kept if the change keeps the primary key's bytes, and if each of its parts is the same expression of the old row, or a column
whose stored bytes stay. It follows the old rows until the swap, which only gives it another source. It is not read back, since nothing in
it was built.

- One tree is kept for one definition only. Indexes on a column and on its new copy have the same entries at the swap, and not after it.
- Tree ids are replicated state. A replica may replay the start of a switch that its peers applied under a release that kept nothing, so the plan
  says whether to keep.
- A kept index stays in the column family of the old rows. Those are then deleted by range, and not with their family.

## Measured

One shard with one replica and no load, on a four-core EPYC virtual machine. The table had a million rows and twelve indexes, and the change widened one column and
added a generated one. One run each, and the later one also had the faster builder and the node's new budget.

| | Before | Now |
| --- | --- | --- |
| Production's builder threads, µs a row | 11.5 | 0.79 |
| `merge apply`, seconds | 8.5 | 0.93 |
| The same in MB/s of `COPY` text, against the standard change's | 12 against 83 | 108 against 142 |

## What is left

The branch still spent about 8.6 µs a row on that table, against 10.5 before.
A mirror still builds the indexes of its own shadow, unless it adopts a branch's table, as it does in a merge.
