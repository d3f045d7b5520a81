# A swap of another table lost a cascade

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A joined `UPDATE` renumbered parents while a merge changed another table of its transaction. It committed, with a child under the wrong parent.

**Cause.** The statement's last step took up the actions that its earlier steps had left. The swap undid that step, which dropped them, and the repeat only looked for orphans.

**Fix.** `Duties` keeps such actions until the statement ends, and an undo puts them back.

**Test.** `RowLocksTest.aCascadeGoesOnAfterASwapOfAnotherTableOfItsTransaction`.
