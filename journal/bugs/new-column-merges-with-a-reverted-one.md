# A branch's new column was taken for the one that a revert brought back

Found by independent model-run testing of 03e44ccd. A merge dropped `fee`. A later branch added `fee DEFAULT 0`, and rewrote `total` from it. The drop was reverted, and the branch merged with no conflict. Production had a total of 107 where the branch showed 100.

**Cause.** The catalog's history has the revert as clients see it, and there a hidden value reads as in a new row. So the revert read "adds `fee`, 0 in every row", just as the branch did, and the two counted once.

**Fix.** The diff is told which tables and columns reverts have brought back since the branch's base (`Reversal.restoredBy`). One that the branch adds under such a name is a conflict. This is worked out from the history, so no format changes.

**A sibling.** A branch that created a table in the place of a dropped one got the old table, with its rows, after the revert. That is a conflict too.

**Test.** `RevertWindowTest.whatARevertBringsBackIsNotWhatABranchAddedInItsPlace`.
