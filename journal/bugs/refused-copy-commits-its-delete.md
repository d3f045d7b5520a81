# A refused COPY had committed its DELETE

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A lone `COPY (WITH ... DELETE ... RETURNING) TO STDOUT` with a wrong `FORCE_QUOTE` column gave 42P10 and no row, and all 100 rows were gone.

**Cause.** A lone write committed before any row was sent, and `CopyOut` checked its options only then.

**Fix.** The options are checked against the plan before it runs. Such an export also [commits last](interrupted-export-loses-the-rows-that-it-deletes.md).

**Test.** `PreparedAcrossMergesTest.aDeleteThatCannotReturnItsWholeRowsDeletesNone`.
