# A cached DELETE ... RETURNING * lost a new column

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** asyncpg, which caches statements by itself, archived the rows of `DELETE ... RETURNING *` without the column that a merge had added.

**Cause.** A prepared statement keeps its described columns, by design.

**Fix.** If it deletes the rows that it returns, it fails with the 0A000 on which drivers prepare again, and deletes nothing. Other statements keep their columns, since that carries old code across a swap.

**Test.** `PreparedAcrossMergesTest.aDeleteThatCannotReturnItsWholeRowsDeletesNone`.
