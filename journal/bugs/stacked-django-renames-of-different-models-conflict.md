# Stacked renames of different Django models conflict

Found by independent model-run testing of b42ca4f9. It is open. The lower branch renames one model, and the upper one that and another.

**Cause.** `ModelNames` passes two updates of the content types only if no row is in both.

**Why it stays.** The merge would have to leave out the shared steps of a column and run the rest, which changes how production's rows are computed. No fix was built.
