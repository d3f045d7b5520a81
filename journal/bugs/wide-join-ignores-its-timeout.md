# A join of wide tables ignored its timeout

**Found by:** A lead from independent model-run testing of 70dcf0bd.

**How it showed.** A hundred joins of a table of 1,500 columns ran for over 45 s past a timeout of 1 s and a cancel.

**Cause.** For each column of each mention, the binder searched the table's columns for its number. Nothing looked for a cancel there, or while joins were ordered.

**Fix.** The numbers are listed once for a mention. Binding a table or a column of `USING`, moving conditions and ordering joins look for a cancel.

**Test.** `PlanningCancelTest`, and the script.

**Wrong guess.** The planner was blamed first, since it listed all columns of a join at each level. Mending that changed nothing until the binder was mended. Such a statement still takes seconds to plan.
