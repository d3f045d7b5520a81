# A later change of a view or a sequence ended a revert unannounced

Found by independent model-run testing of 70dcf0bd. The values of a dropped column were then out of reach.

**Cause.** The warning had its own list, of tables and enums. The revert's planner refuses for more.

**Fix.** `Keeping.takesAway` asks the planner which obstacles the schema would have after the change. That also covers the parent of a dropped key, and the sequence or domain of a dropped column. What a change only creates does not count, since it can be dropped again.

**Later.** `merge status` went on showing `revertible_until`. From version 6 the swap notes in the window that it took something away, and the status leaves the time out for as long as the planner finds an obstacle. The warning's own list of enums is gone too, and `EveryComponentTest` changes each component of each schema record by reflection. A revert now also checks its obstacles again if other DDL swaps while it builds.

**Tests.** `ApprovalTest.aChangeOfWhatARevertNeedsIsToldOf`.
