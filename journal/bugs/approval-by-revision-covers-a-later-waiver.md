# An approval by revision covered a waiver that came after the review

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** The approver read a request. The developer then ran a backfill and requested again with `--without-rows`. `merge approve --revision` with the old number passed, and the merge left the values behind.

**Cause.** The revision was a hash of the branch, its edits and their effects, and not of the waivers.

**Fix.** It includes them. `diff` gives the revision of the open request, and so also shows what that sets aside.

**The same elsewhere.** An approver could add a waiver to another's open request and then approve it, since only the first request was signed. Whoever adds one now counts as an author.

**Test.** `ApprovalTest.aRevisionDoesNotCoverAWaiverThatCameAfterIt` and `whoeverSetsACheckAsideCannotApproveTheMerge`.
