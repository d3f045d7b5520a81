# The console could revert only the latest merge

**Found by:** The project's own records.

**How it showed.** After a second merge or request of a branch, its first merge had no buttons.

**Cause.** They were only on the branch's page.

**Fix.** The list of merges has *Revert* and *Finish* for each that is still open to them.

**Test.** `ConsoleTest.anEarlierMergeIsRevertedFromTheListOfMerges`.
