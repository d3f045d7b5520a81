# A run of costly rows in a branch's commit held its neighbours

**Found by:** The project's own records, [from reading](../each-branch-pays.md#what-a-tester-found).

**How it showed.** A branch updated 2 million rows, of which 700 neighbouring ones had a costly index entry. Its commit held another branch's write for 246, 239 and 236 ms on a quiet machine. The leader's log named the index's expression.

**Cause.** A drain sized its slices by the average row, which hid those 700.

**Fix.** `RowCosts` counts rows by their cost. A slice takes no more rows than would fit in about 100 ms if they were the costliest. A few costly rows therefore slow no drain. The same runs gave 71, 81 and 56 ms.

Our first script inserted the rows, and showed nothing: cheap inserts go a piece at a time and are not in the average. The second counted the whole statement, and failed on old code for a slow write at its start, on a busy machine. Only the commit is timed now.

**Cost.** That commit took 44 to 49 s to drain, against 23 to 25. Production counts no such cost, and is unchanged. A leader that inherits a drain still knows no costs.

**Test.** `RowCostsTest`, and the script of this name.
