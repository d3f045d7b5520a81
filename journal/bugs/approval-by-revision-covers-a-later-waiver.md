# An approval by revision covered a waiver that came after the review

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** The approver read a request. The developer then ran a backfill and requested again with `--without-rows`. `merge approve --revision` with the old number passed, and the merge left the values behind.

**Cause.** The revision was a hash of the branch, its edits and their effects, and not of the waivers.

**Fix.** It includes them. `diff` gives the revision of the open request, and so also shows what that sets aside.

**The same elsewhere.** [An approver could approve a waiver of their own](approver-approves-a-waiver-that-they-requested.md).

**Test.** `ApprovalTest.aRevisionDoesNotCoverAWaiverThatCameAfterIt`.
