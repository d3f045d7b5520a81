# A cursor's `FOR UPDATE` held no locks outside a block

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** Two workers opened `SELECT ... FOR UPDATE SKIP LOCKED` with pg-cursor and no `BEGIN`, and both got jobs 1 to 3.

**Cause.** A named portal starts at Bind, and was taken for a statement that is alone in its transaction. So it committed before it sent a row.

**Fix.** A portal that starts at Bind never counts as alone, so its transaction lasts until Sync. That also gives it the batch's snapshot if the default level is `REPEATABLE READ`. A crash that loses its locks gives `40001`, as in a block.

**Test.** `ProtocolTest.aPortalOutsideABlockHoldsAllItsLocksUntilSync`.
