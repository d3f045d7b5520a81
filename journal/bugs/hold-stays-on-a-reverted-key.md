# Holds stayed on a key whose merge was reverted

Found by independent model-run testing of 9256e403.

## How it showed

Another branch merged this branch's own key, and was reverted. When production then changed values of that key, a deleted row returned and another vanished.

## Cause

The holds had moved to the shared key, and nothing moved them back.

## Fix

They move back once production's key is the anchor's again. That is one step, with the limits of the step that moved them; a branch that has outgrown those in between keeps the shared key until its rebase.

## Tests

`OwnWriteHoldsTest.aSharedKeyThatIsRevertedLeavesNoTrace`. The model of `RandomKeysTest` has the new rule.
