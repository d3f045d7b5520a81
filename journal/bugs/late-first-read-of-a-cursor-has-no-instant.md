# A cursor had no instant until its first read

**Found by** independent model-run testing of 3419548c.

**How it showed.** A cursor over a series first needed its one subquery for its second row. That saw commits from after the cursor began, and gave `40001` after a harmless merge.

**Cause.** A statement with one read lets that read choose the instant. The planner listed the forms in which it may come late, and a subquery under `CASE` or `COALESCE` was not among them.

**Fix.** `Execution.requireSchema` runs when the first row is ready. If the only read has not begun by then, it fixes the instant. That needs no list of forms, and costs other queries nothing.

**Test.** `OneInstantTest.aCursorHasItsInstantBeforeItsFirstRead`.
