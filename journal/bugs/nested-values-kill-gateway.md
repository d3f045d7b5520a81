# Nested `VALUES` killed the gateway

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** `SELECT (VALUES ((VALUES (...))))`, 25 deep and 260 bytes long, ended a gateway.

**Cause.** Each term of `VALUES` was bound twice, to find its column's type and to convert it. Binding a subquery plans it, so each level doubled the plans.

**Fix.** A term is bound once, and the result converted. Other forms repeat an operand by design, so a statement may also plan at most 10,000 copies of its subqueries, and then gets `54001`.

**Test.** `GatewayLimitsTest.nestingDoesNotDoubleAtEachLevel`.
