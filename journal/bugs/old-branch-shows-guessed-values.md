# A branch of 0.1.0 went on showing guessed values

From the project's own records. **Partly fixed.**

## How it showed

Under 0.1.0 a branch went on across a conversion that gives two values one result, and showed a guess for each row that production wrote afterwards. Later releases kept feeding it, and only `branch verify` told.

## Cause

A merge that was logged without lineages had to keep its old way back, since replicas replay their logs.

## Fix

The log now has [an entry at which the rules change](replayed-entries-differ-after-the-upgrade.md). It holds such a branch as `needs_rebase`, as a merge of today would have, so it takes in no more guesses and its status says what to do.
The same goes for a branch that 0.2.0 fed past the drop of its key. A branch with DDL under way at that moment is held at production's next swap.

The values that it has guessed stay until its rebase. The true ones are on no disk any more, so no fix can show them. Refusing to read the table was weighed and dropped: a branch whose rebase conflicts could never read its own rows again.

## Tests

`BranchingTest.verifyFindsTheRowsThatAnInexactWayBackOnlyGuesses`
