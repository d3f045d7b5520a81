# A delete beside DDL was lost at another branch's new key

**Found by:** Independent model-run testing of a7eaf504.

**How it showed.** On a branch with a key of its own, a transaction deleted a row, updated another and altered another table. Production had changed both rows' values of that key, and took a new key
between the transaction's prepare and its swap. The commit was acknowledged, the deleted row stayed, and the updated one showed twice.

**Cause.** The prepared writes named their rows by production's former key, and the swap moved the hidden keys before they were applied.

**Fix.** [The rule changed](../known-by-the-branchs-key.md). A write hides the branch's key that it found, whenever it is applied. A row that production gives another value of that key is now another row,
so it shows by the rule, and no longer by a race.

**Tests.** The script of this name, and `OwnWritesTest.aRowWithAnotherValueOfTheBranchsKeyIsAnotherRow`.
