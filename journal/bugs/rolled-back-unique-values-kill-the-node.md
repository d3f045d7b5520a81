# Unique values that were rolled back killed the node

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A transaction that wrote 3 MB of unique values and rolled back to a savepoint ended production's node at about the 90th round.

**Cause.** The list of which rows took which values was in no account, and a rollback left it alone.

**Fix.** Each entry has its step, is counted, and goes when that step is undone.

**Test.** `WriteSetTest.uniqueValuesAreCountedUntilTheyAreUndone`.
