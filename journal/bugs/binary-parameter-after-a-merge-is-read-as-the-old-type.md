# A binary parameter was read as the type before a merge

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** A statement that was parsed after a merge, with no declared types and no Describe, stored the `real` 5.0 as 1084227600.

**Cause.** Parse inferred its types from the cached schema, and binary values were read by them.

**Fix.** Inferred types are confirmed at Parse. An unnamed statement whose Bind has already arrived is confirmed only if a value of an inferred type is binary, so most one-off queries take no further round trip.

Confirming only at the first binary Bind was the first plan. It would have made the opposite mistake for a statement that is parsed before a merge and bound after it.

**Test.** `PreparedAcrossMergesTest.anIdleGatewayTypesParametersByTheNewestSchema`.
