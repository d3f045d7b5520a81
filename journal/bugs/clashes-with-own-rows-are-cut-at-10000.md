# Misfits that clash with own rows were counted only up to 10,000

Found in the project's own records.

## How it showed

With 10,050 production rows on a shard that each shared a unique value with an own row, `branch misfits` and `branch status` said 10,000.

## Cause

The search kept every row that it found, so it had to stop somewhere. The shard also kept those lists between queries, up to 10,000 rows for each table of each branch.

## Fix

The search counts, and keeps only the rows that the caller lists. It needs no set to count a row once: it leaves out one that a tree already lists, or that clashes in an index
searched before. The shard remembers one number for each table.

A table with over 10,000 duplicates among production's rows is now searched in the background, like one with many own values, since the search no longer ends early.

## What stays

- For such tables the warning and the count in `branch list` trail the rows by one background pass. Exact ones would make each query wait for a search, or each fed row look into every branch. `branch misfits` reads the present rows, and [now `branch status` does](status-count-of-misfits-trails.md).
- A merge request tries at most 50,000 misfits on a shard where production has loosened the table. The merge itself finds every one. This was not changed.

## Tests

`OwnUniqueValuesTest.allAreCountedHoweverManyThereAre`. `aRowThatClashesInSeveralIndexesCountsOnce` holds what the set did before.
