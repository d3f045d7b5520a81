# A transaction with DDL drew from before a restart

**Found by:** Independent model-run testing of 85347c78.

**How it showed.** A transaction had written a row and run DDL. After another gateway's `RESTART WITH 5000` it stored 1.

**Cause.** Such a transaction kept its planned definition of a sequence, so that its own `ALTER SEQUENCE` would count.

**Fix.** It takes the newest schema with its own DDL on top, as `COPY` did. Both now do so through `Draws.newest`.

**Test.** `SessionsTest.noGatewayGivesAValueThatASetvalOrARestartHasPassed`, and the script.
