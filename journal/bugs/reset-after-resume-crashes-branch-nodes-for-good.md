# A reset just after a resume killed the branch nodes

Found by independent model-run testing of 03e44ccd.

## How it showed

A paused branch missed a merge of a new key, and was resumed and reset at once. The node threw `TreeId is not in the forest` inside the log entry, at every start.

## Cause

The reset's swap left the hold and made a new overlay in one command. The carrying over of hidden keys then read the new tree, which existed only in the draft.

## Fix

`Identities` pairs a table with its former self by the tree of hidden keys. A table that was reset has a new tree, so it has no former self and nothing is carried. The entry always threw, so a folder that holds it applies it.

## Tests

`OwnWriteHoldsTest.aResetMayLeaveAHoldAcrossANewKey` withholds the catch-up, so it needs no large table and no luck.
