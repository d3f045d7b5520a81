# Two models of a branch

## Problem

A branch's rows depend on edits, own writes, pauses, rebases and other people's merges, in any order. Chosen examples cover few of those
orders, and a model that shares the product's code shares its mistakes.

## Choice

- **PostgreSQL as the model** (`RandomBranchesTest`). It runs all of production's statements, then the branch's. It shares no
  translation code with us. But it cannot hold a misfit or undo a merge, so this test skips writes that would not fit, and resets own
  rows at a rebase.
- **The translator as the model** (`RandomMisfitsTest`). It predicts each row and misfit from production's rows, while a writer that
  knows nothing of the branch keeps going. It trusts the translator and the three-way merge, which `EditsMatchPostgresTest` compares
  with PostgreSQL, and checks everything that stores and feeds rows.

## What went wrong in the second model

- **It healed what it was looking for.** We planted a bug that leaves a dropped column's old values in a shared table. Five lives missed
  it. The writer touched all nine rows of a table every few moments, and each write repaired its row. With three rows left
  alone, the first life caught it.
- **Two failures were the model's.** A paused branch that meets a rewriting merge holds at its pause, not just before the merge. And a
  held branch that drops the rewritten table is fed again. Both are right, and the model now demands them.
