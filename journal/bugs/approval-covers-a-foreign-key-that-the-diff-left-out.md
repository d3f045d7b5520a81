# An approval covered a foreign key that its diff had left out

Found by independent model-run testing of 70dcf0bd. A revert made the diff grow by `ON DELETE CASCADE`, and the merge stayed approved.

**Cause.** `Effects` listed indexes and checks, and neither foreign keys nor a column's domain.

**Fix.** It lists both. An approval of 0.4.0 lacks the new words, so a missing one counts only if the diff has also gained a statement. No approved merge is reopened by the upgrade, and no gate is needed; the revision of such a diff changes once.

**Tests.** `ApprovalTest.aDiffThatGrowsAfterARevertNeedsANewApproval`.
