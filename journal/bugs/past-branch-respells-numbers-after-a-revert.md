# A branch of the past showed 2 where production had 2.0

Found by the same testing as [the missed index entries](past-branch-misses-rows-in-an-index.md).

**How it showed.** A merge made an integer column `numeric`, a client wrote 2.0, and the merge was reverted. A branch from between the two showed 2.

**Cause.** The revert's cast accepts any value that comes back equal, and the branch took that for identical.

**Fix.** Such a time is refused. Rows that nobody wrote since are not in the log, so their old digits are gone.

**Test.** `PastBranchTest.aTimeThatCannotBeShownExactlyIsRefused`.
