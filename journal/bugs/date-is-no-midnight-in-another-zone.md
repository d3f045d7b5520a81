# A prepared query failed on untouched dates outside UTC

**Found by** independent model-run testing of b66318f8.

**How it showed.** After a merge of `date` to `timestamptz`, a JVM outside UTC got `22003` from a prepared query of rows that nobody had changed.

**Cause.** The merge made each date a midnight in its own zone. The statement was described with a `date`, and converts back in the connection's zone, where that instant is no midnight. West of the merge's zone, a cast would give the day before.

**Why it stays.** The error is right. Converting in the merge's zone would mend old rows, and give the wrong day for a midnight that this connection writes afterwards. PostgreSQL refuses the statement too. The manual now says so.

**Test.** `PreparedAcrossMergesTest.jdbcRecoversFromADateThatIsNoMidnightInItsZone`: one error, and then JDBC prepares again and reads the instant.
