# A long list for many shards killed their node

**Found by:** The project's own records. A script from independent model-run testing of 70dcf0bd then showed it.

**How it showed.** The second `SELECT` with 240,000 values in `IN` ended a node of 768MB with 48 shards.

**Cause.** The shards shared the compiled plan, but each kept its own copy of the plan's bytes.

**Fix.** Statements share the bytes of a large plan from the moment that they are decoded.

**Test.** `StatementRequestsTest`, and the script.
