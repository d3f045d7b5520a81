# An approval of one push merged the next

Found by independent model-run testing of 03e44ccd. With `examples/pull-request.sh`, a reviewer read `ADD COLUMN note` as revision 1. A push replaced it by `DROP COLUMN total`. `merge approve --revision 1` exited 0, and production lost the column.

**Cause.** A revision counted a branch's DDL from 0, and the example makes the branch anew under the same name for each push. So nearly every push was revision 1.

**Fix.** A revision is 48 bits of a hash of the branch's id, its count of edits, and what the diff does (`Approvals.revision`). `diff`, `merge request` and `merge status` print it, and the hint after a request includes `--revision`.
Revisions no longer rise, and one that was read before an upgrade is refused.

A number from the catalog's counter was considered first. It mends this script, but not [a diff that grows](approval-covers-ddl-that-the-diff-left-out.md) between the reading and the approval, since the branch is not edited then.

**What stays.** `merge approve` without `--revision` approves the latest request. The catalog cannot know what its caller read.

**Test.** `ApprovalTest.aRevisionDoesNotPassForOneOfALaterBranchOfThatName`.
