# A merge moved a column to another sequence of the same name

Found by independent model-run testing of 70dcf0bd. The column stored 1, 2, 3 twice.

**Cause.** A default knows its sequence by name, and the merge asked only whether some sequence had it.

**Fix.** `Meanings.ofDefaults` requires the name to give the sequence that it gave on a side that has that default. Otherwise it is a conflict, or the revert is refused. A move that a branch makes on purpose now shows in its diff.

**Tests.** `DefinitionMergeTest`, `RevertWindowTest.aRevertMovesNoLaterColumnToAnotherSequence`.
