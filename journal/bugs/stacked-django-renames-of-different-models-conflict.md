# Stacked renames of different Django models conflicted

Found by independent model-run testing of b42ca4f9. The lower branch renamed one model, and the upper one that and another.

**Cause.** `ModelNames` passed two updates of the content types only if no row was in both.

**Fix.** The renames that both sides began with are left out, and only the rest must be of different rows.

**What stays.** They still conflict if production renamed a third model before the shared one.

**Tests.** `MigrationToolsTest.aStackedBranchRenamesAnotherModel`, and the script of this name.
