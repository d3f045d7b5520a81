# Two Django branches that renamed different models conflicted

Found by independent model-run testing of 85347c78. 0.4.0 merged both, though it lost the content types' new names.

**Cause.** Each rename is now an update of `django_content_type.model`, and two updates of one column conflict.

**Fix.** `ModelNames` lets them pass if each side has only set constants there by id, and for other ids. Each is then run on the other's rows.

**What stays.** A branch with edits or own rows in that table still needs a rebase once another's rename has merged.

**Tests.** `MigrationToolsTest.renamesOfDifferentModelsMergeSideBySide`, and the script of this name.
