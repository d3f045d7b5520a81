# An own delete came undone after production changed the key

Found by independent model-run testing of 03e44ccd.

## How it showed

A branch deleted row 1. Another merged a new primary key, `(a, id)` to `(a, code)`. Production then changed row 1's code and gave the old one to row 4. The branch showed row 1 again and lacked row 4, and `branch verify` passed.

## Cause

A branch kept the rows that it had replaced or deleted as production's *present* keys, and rewrote them once at each of production's swaps. From then on it hid whichever row had that key, although its own key had never changed.

## Fix

Each table of a branch has a `RowIdentity`: production's key at one version of the schema, by default the anchor. `Identities` decides it, and `HiddenKeys` is the only writer of the tree.
Another branch's merge leaves the tree alone. The keys move only at a rebase, or when both sides come to share a new key. The second case is not needed for right answers. It is there so that a branch which merges its own new key
translates while the old rows can still be looked up by the old key; its adoption would otherwise have to read the whole table.
A branch that leaves a hold checks each translated key against the new rows, and searches those if a row has moved.

`branch verify` has a fifth check, `HoldCheck`. It works the identity out afresh from the history, and compares what shows with what should.

Costs: `Overlay` stores the identities, as a trailing field. A branch of 0.2.0 keeps the key that its hidden keys had at the upgrade, since nothing says which rows they meant earlier; a hold that 0.2.0 had already lost stays lost.
Entries that 0.2.0 logged keep its rules: see [replayed-entries-differ-after-the-upgrade](replayed-entries-differ-after-the-upgrade.md).

## Tests

`OwnWriteHoldsTest.aDeleteStaysWithItsRowWhenProductionReusesItsNewKey`, `aRebaseFindsARowThatMovedWhileTheBranchWasHeld` and `verifyFindsAnOwnRowThatHasLostItsHold`. `RandomKeysTest` compares a branch with a model of the documented rule.

## What did not work

One design kept a tree of hidden keys for every key that production ever had, and so never translated. It was dropped on paper: after a rebase a row would be held by columns that are no key any more, and a key converted by `id * 100` has no way back.
The first model in `RandomKeysTest` rebased a branch with a new key over other changes to its table; that is a documented conflict, and the model was corrected.

One seed then failed now and then with "TreeId is not complete", once in 20 repeats. The test's shard waited for a switch's trees in one task and swapped in a later one, and in between the feed could replace them.
A real shard feeds no swap while a switch is armed, and its swap waits for its trees. The test's shard swaps in the task that finds them complete, and 60 repeats passed.

A run of about 1,500 seeds found a bug in the fix (seed 443). A branch that was catching up left its hold in the very command that swapped production to the branch's own key. The new rows cannot be read in that command, so the keys were translated by the hold's stale rows, and a replaced row returned.
They are translated by the mirror's rows from just before the swap; `aHoldThatEndsAtTheMergeOfTheSameKeyFindsARowThatMoved` shows it. A new seed has no such rows, so there the identity stays until the branch's next change.
Five more seeds failed, for what look like two faults of the model: it took a reset to see a merge that the branch had yet to pass (289, 20291, 20377), and paused a branch that was still catching up (10201, 20445). It waits in those two places.
All six then passed, and of a second run over the first seeds of the same ranges 525 passed and 0 failed.
