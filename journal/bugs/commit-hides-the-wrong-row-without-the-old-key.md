# A commit can hide the wrong row on a branch that dropped the old key

**Open.** Found by reading the fix of [branch-commit-hides-the-wrong-production-row](branch-commit-hides-the-wrong-production-row.md).

## How it shows

A branch takes its own primary key and drops a column of production's. A transaction deletes a row. Before the commit, production gives that row's new key to another row. The other row is hidden, and the deleted one stays.
Pausing the branch while it is written avoids it.

## Cause

The row to hide is named by the write's before image, and here that lacks the old key. So `HiddenKeys.note` looks up whichever row has the branch's key when the commit is applied.

## What was considered

Comparing the image with the present row at `COMMIT` would only narrow the window, since the feed can still come between that look and the commit's entry. The statement has to record production's key of the row that it found,
and the write has to carry it through staging, the prepared record and the log. That was not tried.

## Tests

The script shows the bug, and passes with `control`.
