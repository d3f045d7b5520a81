# A revert gave later children other parents

Found by independent model-run testing of 7986ff5f. A merge had renumbered the parents with `USING number + 1`, and a child table came after it.

**Cause.** The revert asked only whether each key would stand, and a search for orphans passes if some parent has the value.

**Fix.** `StrayedKeys` notes in an open window each later key to a column that the merge rewrote, and each key that the merge dropped whose parents are renumbered later. The revert is refused while its result has such a key. Ids do not tell which came first and the history is trimmed, so this is a new field, and waits for version 6. In a merge, renumbering a parent conflicts with a key that production has added.

**Later.** Keys that are older than the merge [got a guard too](revert-shifts-children-and-breaks-a-check.md).

**Tests.** `DefinitionsTest.aRevertGivesNoLaterChildAnotherParent`, `MergeCasesTest.aRenumberedParentConflictsWithANewChild`.
