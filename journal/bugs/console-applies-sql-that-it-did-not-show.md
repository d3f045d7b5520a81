# The console applied SQL that it did not show

Found by independent model-run testing of a7eaf504. Two branches drop the same column, and the first merges. With the second's *Apply* question open, another user reverts the first and approves the second again. *Confirm* then dropped the column, which the question had not shown.
Between the revert and the approval, the lists of branches and merges said "approved", with the old SQL.

**Cause.** A merge keeps its id while its diff grows, and *Apply* sent only the id. The lists read the stored merge, where a status works out the present one.

**Fix.** *Apply* sends the revision that it showed, which the catalog checks in the write that applies. The lists use the same view as the status, and say when a merge conflicts.

**Test.** `ConsoleTest.aMergeThatGrowsIsShownAsItIsEverywhereAndNotAppliedByAnOlderQuestion`.
