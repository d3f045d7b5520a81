# An approval covered a request that its giver had not read

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** An approver read `ADD COLUMN memo`. The developer then dropped a table on the branch and requested again. `merge approve b`, as the guide gives it, approved that, and the table was gone.

**Cause.** Without `--revision`, an approval went to whichever request was open.

**Fix.** `ReplacedRequests` refuses such an approval, with the diff and its revision, if another user's request has replaced a different one. It looks at all requests under the branch's name since the last that was applied, because a cancel, or a drop and a new branch of that name, would otherwise do the same trick. A request that is renewed in place leaves no earlier record, so that case is noted in `Signatures.revised`, from version 6 on.

**Test.** `AccessControlTest.aRequestThatHasReplacedAnotherIsApprovedOnlyByItsRevision`.

**What failed, and what is left.** The first idea was to look only at cancelled requests. But an edit ends a request as `refused`, which is the very case of the script. A request that was refused at once was never open, and is told apart by its empty proposal.
