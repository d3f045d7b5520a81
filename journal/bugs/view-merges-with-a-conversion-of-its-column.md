# A conversion merged under a new view

Found by independent model-run testing of 70dcf0bd. After `USING price * 100`, the view gave other rows.

**Cause.** A view's needs were compared by type, and the type stayed.

**Fix.** `Meanings.ofViews` looks at the values. A view that only one side wrote conflicts with the other's conversion of a column that it reads, and blocks a revert of one. An `UPDATE` may run under a view, as in PostgreSQL.

**Tests.** `RevertWindowTest.aViewKeepsItsMeaningThroughMergesAndReverts`.
