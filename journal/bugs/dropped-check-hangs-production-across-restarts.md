# A check that a merge had dropped hung production, also after a restart

Found by independent model-run testing of 70dcf0bd. Ten rows of 200 KB were enough.

**Cause.** Production keeps a revert's shadows current inside each commit. A live check refuses a costly row before it is logged; a kept one may not refuse, and nothing charged for it.

**Fix.** Kept trees decide only a revert's speed, so the catalog leaves a table out of the plan's `revert` unless every step of its way back is on a list of those whose work is about the size of their operands. The plan is logged, so no gate is needed. Such a table's revert now scans or copies.

**Left open.** A chance that 0.4.0 opened keeps its trees until it ends; `merge finish` drops them. A pending merge's own checks [were charged later](costly-check-of-a-pending-merge-hangs-production.md).

**Tests.** `CheapChangesTest.onlyCheapShadowsAreKeptForARevert`.
