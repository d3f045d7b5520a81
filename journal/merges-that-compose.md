# Merging by the steps of an edit

## Problem

A change held one net expression for each column, with every edit substituted into the next. Branch A added `fee int DEFAULT 0`. Branch B
did the same and then converted `total USING total + fee`, which it stored as `total + 0`. A merged, production set `fee = 7`, and B merged
with no conflict and left 100 where PostgreSQL has 107. A shared `DROP EXPRESSION` went the same way, and so did `code::varchar(3)`, which
the binder dropped because the column had that type already.

The random merge test could not see it: production wrote nothing between two merges, so a shared column always held its first value.

## Options

1. **Refuse whenever the sides overlap.** Safe, but it refuses the usual case of a branch that carries an earlier branch's migration. In the
   run below that is 6,100 merges that give the right rows.
2. **Find production's columns in the net value.** The code did this in part. `0` may be `fee` or may be zero, and nothing tells which.
3. **Keep the statements, and run them again.** Names must then be followed through renames, half of a statement may be shared, and a rebase
   has to rewrite SQL.
4. **Keep the assignments beside the net value.** Chosen. A `ColumnLineage` lists each fill over the versions of columns that it read. The
   merge leaves out fills that production made too, and points their readers at production's columns. Shards still run the net value.

Only the fourth was built. Two sides share a version when a hash of the column and of every step to it is equal. Equal net values are not
enough: `total + 0` and `total + fee` differ as soon as a fee is written.

Where it cannot be told whether the sides made one edit, the merge is refused. We considered taking an equal `ADD COLUMN` for part of the
base, so that a later rename or drop would merge. But two people who each add `note text` would then rename or drop each other's column.

Edits stored before this have no steps. They merge by net value, unless they compute something and production has changed a column that
it may have come through.

## The test

`ComposedMergesTest` gives each branch a schema in a real PostgreSQL. Branches copy each other's migrations, build on them, rebase and merge, and
production is written with values that use all of each type's digits. Edits that cancel out on one branch are not drawn, since a merge
carries the net change. The code before this change fails 97 of the first 200 seeds.

| | 5,100 seeds, in one process | 22 seeds, on a cluster of 2 shards |
| --- | --- | --- |
| merges that gave PostgreSQL's rows | 20,917 | 99 |
| of those, after another merge | 7,460 | 41 |
| of those, with shared edits | 6,100 | 32 |
| refused as a conflict | 4,177 | 11 |
| held up by a row that fails in PostgreSQL too | 89 | 0 |
| merged, where PostgreSQL gave an error and so no rows to compare | 11 | 0 |
| rebases that gave PostgreSQL's own rows, conflicts, misfits | 4,629, 2,001, 1 | 23, 8, 0 |
| older branch went on with the same values, or held | 17,068, 3,849 | 86, 13 |
| wrong | 0 | 0 |

The 11 merges that only PostgreSQL failed were traced, and none is wrong. In each, the failing statement is no part of the branch's net change. Either it renames or converts a
column that both sides end by dropping (`42703`), or it narrows a column that the branch then drops or widens again (`22001`).

The test does not judge whether a conflict was needed. The 11 are 42703 and 22001. We did not trace them; PostgreSQL also runs the steps
on a column that is dropped later, which a merge leaves out.

## What it found in the first version of the fix

- The verdict depended on the side, when both retyped a generated column and one dropped its expression.
- A generated column that both sides added was not checked against a conversion of its input.
- A rebase forgot the name under which a generated column was added, and a later merge added it twice.
- The diff named no time zone for a constant that was converted in one.

Of 18 failures in the first 3,000 seeds, 14 were the model's. When both sides reached one name or type by different steps, it ran the
missing step after the last one. It now leaves out a name or a plain cast that a column only passed through.

## Two more things that were done too early

- **A default** was rounded to its column's type, so `0.125` was 0.1300 after a widening. It now stays as written under a cast, but only where
  rounding would lose something, so that most defaults stay equal to those already stored.
- **A random fill** derives from the key that the table had at its statement. If that key is enforced neither before nor after the merge, two
  rows can share it, so the fill takes production's key.
