# An approver worked out a row's value from blocked reverts

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** Six reverts with different `--fill` expressions, each blocked by a different number of rows, gave the value 45.

**Cause.** A fill is an expression over production's rows, and an approver, who may run no SQL, could give one.

**Fix.** [A fill now needs the role `application`](developers-revert-destroys-and-writes-production-data-unapproved.md).

**Test.** `AccessControlTest.aRevertThatWritesProductionNeedsARoleThatMay` holds the rule, and the script of this name passes.
