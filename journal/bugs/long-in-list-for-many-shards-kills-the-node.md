# A long list for many shards killed their node

**Found by:** The project's own records. A script from independent model-run testing of 70dcf0bd then showed it.

**How it showed.** The second `SELECT` with 240,000 values in `IN` ended a node of 768MB with 48 shards.

**Cause.** The shards shared the compiled plan, but each kept its own copy of the plan's bytes.

**Fix.** Statements share the bytes of a large plan from the moment that they are decoded.

**Test.** `StatementRequestsTest`, and the script.

**Tried beside it, once each.** Twelve readers of rows of 7 MB on 16 shards got `53200`, and no node ended. Long enums were refused before a node ran out of heap. 418 queries over both shards of a full disk all got their answer.
A statement with 4,096 subqueries took 7 to 17 s with three replicas at a load of 150. It reads them one after another, which may explain the one that once took over 120 s.

A statement's [parameters](long-parameter-for-many-shards-kills-the-node.md) had the same fault.
