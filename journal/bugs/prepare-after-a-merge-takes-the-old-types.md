# PREPARE after a merge took the old types

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After a merge of `int` to `numeric`, a fresh `PREPARE` and `EXECUTE` stored 20 for 19.6, and deleted the row of 5 for 5.4.

**Cause.** A gateway learns of a new schema when a shard refuses a plan. `PREPARE` froze the types of a plan that no shard saw.

**Fix.** `SharedStatement.confirmedPlan` plans on the newest schema. `PREPARE`, Parse, Describe and the errors of Bind all use it.

**Test.** `PreparedAcrossMergesTest.anIdleGatewayTypesParametersByTheNewestSchema`.
