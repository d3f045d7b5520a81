# A merged `UPDATE` left orphans under a replaced key

Found by independent model-run testing of 70dcf0bd. Production had replaced the key by a `NOT VALID` one of the same name.

**Cause.** `NewConstraints` took a constraint for old by its name.

**Fix.** It goes by id, and by name only for one that both sides added.

**Tests.** `MergeCasesTest.anUpdateConflictsWithANewConstraintOfAnOldName`.
