# PREPARE after a merge took the old types

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After a merge of `int` to `numeric`, a fresh `PREPARE` and `EXECUTE` stored 20 for 19.6, and deleted the row of 5 for 5.4.

**Cause.** A gateway learns of a new schema when a shard refuses a plan. `PREPARE` froze the types of a plan that no shard saw.

**Fix.** `SharedStatement.confirmedPlan` plans on the newest schema. `PREPARE`, Parse, Describe and the errors of Bind all use it.

Planning, DDL, `EXPLAIN`, errors and writes that reached no shard each had a refresh of their own, and one blamed a transaction's DDL [before it refreshed](transaction-with-ddl-is-refused-a-merged-column.md). All now go through `Confirmation`, and a session has no other way to read the schema anew.
Callers still say which of their answers no shard will see. Confirming every statement would need no such word, and would cost each a round trip.

**Test.** `PreparedAcrossMergesTest.anIdleGatewayTypesParametersByTheNewestSchema`. `WaysIn` crosses each way in with each kind of DDL.
