# A version that a branch had undone set golang-migrate back

**Found by:** Independent model-run testing of 3419548c.

**How it showed.** A branch ran version 3 and undid it. Another ran it, and was merged and recorded. Recording the first set production back to 2, so the tool would run 3 twice.

**Cause.** The first branch's delete hid production's row. Every delete in that table passed for the tool's step to its next version, which is not checked.

**Fix.** A step to a lower version, or to none, is checked like any other tool's rollback: it is refused if another branch has recorded that version since this one was made.

**Test.** `MigrationToolsTest.aVersionThatABranchHasUndoneStaysIfAnotherHasRecordedIt`.
