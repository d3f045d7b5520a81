# EXECUTE changed its columns after a merge

**Found by:** Independent model-run testing of 7986ff5f.

**How it showed.** In a simple query it gave the new columns, where a prepared statement keeps its own.

**Cause.** Its columns were noted only by a Describe, which a simple query never sends.

**Fix.** The first run notes them.

**Test.** `PreparedAcrossMergesTest.aStarOverAJoinKeepsEachSidesColumns`.
