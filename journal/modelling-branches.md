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
- **It kept an old rule.** Since a branch knows a row [by its own key](../docs/branches.md#which-rows-a-write-hides), a production row
  whose key value changes is another row. The model still hid by id. Seed 1 puts a written column in the key and updates a row, so it
  failed only if the writer then changed that column of that row within a few steps: in none of 20 runs on a fairly quiet machine, and in 10 of 12
  on an overloaded one. The model now hides by the branch's key. Eight overloaded runs passed, and in five of them both rows
  showed. No seed or draw changed. An `UPDATE` of the key itself then held the writer, since the model must read the old key. It [races again](loosened-tests.md#judged-again-by-a-reader-who-had-eased-none-of-them).
  The first report of this failure gave no reason: `./check` printed a failure's first 60 lines, which were all story. It now prints the end too.
