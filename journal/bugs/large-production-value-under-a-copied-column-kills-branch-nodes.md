# A large value under copied columns ended branch nodes

Found by independent model-run testing of 70dcf0bd. A branch filled five columns from `body`, and production stored 7 MB there. Scans of the table gave `54000`, and an update of the branch's own version of the row ended the node at each start.

**Cause.** A mapping that only picks columns was taken to be infallible, so it ran on each read and no tree listed its misfits. But the translator also limits how much a row grows. The node died of [the read in applying a commit](write-in-the-first-copy-kills-the-other-replicas.md).

**Fix.** That read is gone. A mapping that repeats a value of variable length four times or more is now built as a copy before its DDL returns, and the copy lists the row as a misfit. This chooses trees while the log is applied, so the catalog says so in the plan's anchor, from version 6.

**What stays.** A table that was altered before version 6 still gives `54000` on such a row, until its next DDL or a rebase. Leaving the row out there would hide it without listing it.

**Tests.** `UnfitRowsTest.aRowThatCopiesWouldMakeTooLargeIsAMisfit`, and the script of this name.
