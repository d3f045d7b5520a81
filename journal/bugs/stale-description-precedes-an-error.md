# A stale description preceded an error

**Found by:** the project's own test of every way in against every kind of DDL, at its first run.

**How it showed.** After `DROP TABLE`, a gateway that had been idle described the table's columns, and then gave 42P01.

**Cause.** An error at Execute is preceded by the description that PostgreSQL would have sent. That came from the last plan, although a shard had just refused it.

**Fix.** A plan that is behind the gateway's schema describes nothing.

**Test.** `PreparedAcrossMergesTest.aGatewayThatWasIdleThroughAnyDdlAnswersEveryWayInAsAFreshOne`.
