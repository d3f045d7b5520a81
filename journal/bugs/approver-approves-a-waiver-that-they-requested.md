# An approver approved a waiver that they had requested

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** A user with both roles requested another's open merge again with `--without-rows`, and approved it.

**Cause.** Only a merge's first request was signed.

**Fix.** Whoever adds a waiver counts as an author. A repeated request that adds none changes nothing, and makes no author.

**Test.** `ApprovalTest.whoeverSetsACheckAsideCannotApproveTheMerge`.
