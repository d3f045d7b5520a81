# An own delete was forgotten at a rebase onto other key columns

From the project's own records.

## How it showed

A branch deleted a row, and so did production, which then got a key of other columns. After a rebase production inserted the row again, and the branch showed it.

## Cause

A hidden key moved by looking up production's row, and there was none.

## Fix

A delete stores the row beside its hidden key, in a `HoldNote`, without values of over 512 bytes. If production lacks the row at the move, the note gives its new key. That key is held only if no other row has it, so no row that showed before the rebase vanishes.
A delete on a branch thus takes disk for its row, where it took only the key. Deletes from before the upgrade have no note.

## Tests

`OwnWriteHoldsTest.aDeleteOfARowThatProductionLacksIsHeldAcrossANewKey`. The model of `RandomKeysTest` has the new rule.

## What did not work

Keeping such keys under the old identity was dropped on paper: its columns are no key any more, so any number of later rows could match.
The first version could not tell whether a key was free on a paused branch, and took it as taken. Seed 40 of `RandomKeysTest` showed that.
