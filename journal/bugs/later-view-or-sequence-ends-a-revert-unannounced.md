# A later change of a view or a sequence ended a revert unannounced

Found by independent model-run testing of 70dcf0bd. The values of a dropped column were then out of reach.

**Cause.** The warning had its own list, of tables and enums. The revert's planner refuses for more.

**Fix.** `Keeping.takesAway` asks the planner which obstacles the schema would have after the change. That also covers the parent of a dropped key, and the sequence or domain of a dropped column. What a change only creates does not count, since it can be dropped again.

**Left open.** `merge status` goes on showing `revertible_until`.

**Tests.** `ApprovalTest.aChangeOfWhatARevertNeedsIsToldOf`.
