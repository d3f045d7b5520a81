# A branch of 0.1.0 went on showing guessed values

From the project's own records.

## How it showed

Under 0.1.0 a branch went on across a conversion that gives two values one result, and showed a guess for each row that production wrote afterwards. Later releases kept feeding it, and only `branch verify` told.

## Cause

A merge that was logged without lineages had to keep its old way back, since replicas replay their logs.

## Fix

The log now has [an entry at which the rules change](replayed-entries-differ-after-the-upgrade.md). It holds such a branch as `needs_rebase`, as a merge of today would have, so it takes in no more guesses and its status says what to do.
The same goes for a branch that 0.2.0 fed past the drop of its key. A branch with DDL under way at that moment is held at production's next swap.

The true values are on no disk any more, so no fix can show them, and at first the branch went on serving its guesses until its rebase. Now a statement on such a table gets `55000`, which names the rebase. Its other tables answer.
That had been weighed and dropped, since a branch whose rebase conflicts cannot read its own rows in that table. But DDL on it still runs, so the conflict can be removed. The test has a log in 0.1.0's form; no folder of 0.1.0 with such a branch was run.

## Tests

`BranchingTest.verifyFindsTheRowsThatAnInexactWayBackOnlyGuesses`
