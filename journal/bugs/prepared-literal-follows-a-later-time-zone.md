# A prepared literal followed a later time zone

**Found by:** Independent model-run testing of 00c1ba66.

**How it showed.** After `SET timezone`, a prepared statement's `timestamptz` literal stood for another instant. PostgreSQL reads it once.

**Cause.** Sessions share plans, so such a literal is read when the plan runs.

**Fix.** A statement that runs in another zone than it was prepared in gets a plan of its own, with its literals read in the first.

A cursor's casts still keep the zone of `DECLARE`. PostgreSQL's do too where it sorts or holds the rows, and shards compute rows ahead.

**Test.** `PreparedAcrossMergesTest.aLiteralKeepsTheZoneInWhichItWasPrepared`.
