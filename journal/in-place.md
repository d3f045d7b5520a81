# Altering a table in place

## Problem

In a public application's history, 96 of 163 migrations add or drop a column. Each copied the table: one nullable column took 21.6 s and 744 MB on 8 million
rows. No stored value changes in such a merge, so its floor is the switch alone, a few Raft rounds.

## Options

These were weighed on paper, and only the last of each group was built.

| How a row says what it holds | Against |
| --- | --- |
| A layout's number in each row | The list of layouts grows until every row is rewritten. A writer must read the row that it replaces, to keep the tree's digest, since it cannot know that row's layout. Followers never read today |
| Append-only slots, as in PostgreSQL | A dropped column costs a byte a row. Released rows already have this form |

| What the shadow is | Against |
| --- | --- |
| A second tree that shares the first one's space | After the swap an older branch wants the old tree, with other misfits, over the same files, and likewise for each index. Two later swaps can leave neither tree a subset of the other |
| No tree: the old root read through the mapping, and redefined at the swap | Every tree of a branch that follows the root must be redefined in the same step, or be dropped |

## How it works

- **Only the store sees slots.** The change log, prepared and staged transactions, overlays and `verify` hold rows in the table's layout, as before. So none of them changed.
- **A row has one stored form.** It ends before any last fields that equal what a shorter row reads. A writer can then work out the stored row from the before image,
  and the tally stays exact with no read. Only rows that may still hold dropped values are read first.
- **The purge goes through the ordinary write path**, since RocksDB's compaction filters cannot be written in Java. It waits for freezes, which would
  otherwise keep a before image of every row. Its compaction flushes, and no column family may be added during a flush, so adding one cancels it.
- **Older branches undo the change on each read.** A rule lists the rows that the old types cannot hold. It is known to be empty at the swap, so it needs no scan.
- A flag in the plan, the change log and the branch says that rows stay. Tree ids are replicated state, and a replica may replay what its peers applied under a release that copied.

## Measured

[The records](measurements-of-features.md#merges-without-a-copy) have the figures: 0.5 to 0.7 s and no disk for each of the four edits, of which starting the command line and the
branch's own switch are a part. The earlier code was not run again on that machine. Reading costs one more walk over a row's fields: a scan took 3% more processor with added
columns, and 8% with a dropped one too, in medians of five noisy pairs. The builder's code for a table of one layout is unchanged, and was not timed again.

The purge is far from its floor. It took 13 µs a row, flushes and compactions included, where the builder copies a row in under 2. Rewriting whole files with the builder's
code and ingesting them would come close to that, but needs a catch-up for the rows written meanwhile.

## Wrong guesses

- I took it that replicas compare only trees that they built. A held branch's switch also names the mirror's root, and 2 of 64 simulated runs found replicas that
  differed because one had purged. The digest of rows that have lost a column in place is now their count. The builder still checks its input against the stored tally.
- The purge first gave back unused last slots. Replicas would do that at different times, and then give the next column different slots. Slots are now never reused.
- After a key column was widened, DDL on an older branch failed on a row whose key no longer fitted. The test that lives one life on copying and on in-place shards found it.
- The store first kept hidden columns for reverts. Ordinary columns that the catalog hides do that without it, and follow a row to another key or shard.
