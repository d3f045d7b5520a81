# An array of an enum broke JDBC's connection

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `setArray` threw at the statement's fifth use, and the connection was lost.

**Cause.** Describe answered with `text[]`, where the driver had declared the enum's array.

**Fix.** It repeats the number that the client declared.

**Test.** `PreparedAcrossMergesTest.aDeclaredEnumKeepsItsOrderAndLearnsNewValues`.
