# A diff grew after its approval, and dropped a column

Found by independent model-run testing of 03e44ccd. Two stacked branches shared `DROP COLUMN total`. The first merged, so the second's diff was only `ADD COLUMN note`, which was approved. The drop was reverted. Applying the second dropped `total` again.

**Cause.** An approval held only the branch's count of edits. The merge is diffed again at its turn, and a diff leaves out what production has. When production loses a shared edit, the diff grows with no edit to the branch.

**Fix.** A merge stores its `Scope`: the diff's effects, as verbs and object ids (`merge/Effects`). The approval, `merge apply` and the merge's turn each refuse a diff with other effects. The last check is in the write that plans the switch.
Status shows the present diff, and `requested` while that is not covered. A merge that 0.2.0 opened has no scope, and goes by the text of its SQL.

Neither the SQL nor the objects' ids would do. Another merge's rename changes the SQL, and must keep the approval. An approved `SET DEFAULT` must not cover a `SET NOT NULL` of the same column.

**A sibling.** `merge request --without-rows` on an approved merge kept the approval, and was not audited. It withdraws the approval, and the audit log names the waiver.

**A wrong guess.** The first version counted each column's rewrites, in case a diff grew from the second of two to both. The test for that failed: a branch that shares only some of a column's rewrites is a conflict already. The count was taken out.

**Tests.** `ApprovalTest`: `aDiffThatGrowsAfterARevertNeedsANewApproval`, `aDiffThatGrowsInTheQueueIsRefusedAtItsTurn`, `aWaiverThatIsAddedLaterNeedsANewApprovalAndIsAudited`, and for the other direction `anApprovalOutlivesRenamesWideningsAndSharedEdits`.
