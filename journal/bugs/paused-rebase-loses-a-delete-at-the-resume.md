# A paused branch's delete was lost if it was rebased across a new key

Found by independent model-run testing of the fixes to holds.

## How it showed

A paused branch had deleted a row, and was rebased onto another's new key. Production had changed that row's value of the key since the pause. After `resume` the row was back,
and a row that had taken its former key was hidden. A live branch was right.

## Cause

The rebase moved each hold to the key that its row had among the paused rows. That is right until the resume, and not afterwards. DDL that gave a paused branch production's newer key did the same.

`RandomKeysTest` played this case often, and passed: its model moved the holds by the paused rows too.

## Fix

A branch that stays in a freeze moves its holds twice, into one tree: by the frozen rows, and by the mirror's. Where the two differ, a key's note names the freeze and counts only in it, or only outside it (`HoldTree`).
So the resume has nothing to do, and a write after the rebase holds the new key on both sides.

## What did not work

On paper: putting the move off until the resume. The paused rows may share the old key, so one hold would hide several, and a write after the rebase would go by a key that the branch no longer has.

## Tests

`OwnWriteHoldsTest.aPausedRebaseHoldsEachRowAmongThePausedOnesAndInProduction`. The model of `RandomKeysTest` now keeps the holds for after the pause apart.

That test had two more excuses, which are gone. It waited before some resets, needlessly. And it forgot a delete that was made while production had dropped the table, as the product did: such a delete noted no row,
so it was lost at a later change of key. It now notes the row as of the branch's anchor (`aDeleteWhileProductionLacksTheTableIsHeldAcrossANewKey`).
The random test now waits for the mirror before the branch takes a key, since the model must know which rows the holds move by.
