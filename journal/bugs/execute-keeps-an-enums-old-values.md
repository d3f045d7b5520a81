# EXECUTE kept an enum's old values

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** It refused a value that a merge had added, and after a rename stored another than it was given.

**Cause.** Arguments were assigned and printed in the enum as it was at `PREPARE`.

**Fix.** They use the newest version of it, and casts see the transaction's own types.

**Test.** `PreparedAcrossMergesTest.aDeclaredEnumKeepsItsOrderAndLearnsNewValues`.
