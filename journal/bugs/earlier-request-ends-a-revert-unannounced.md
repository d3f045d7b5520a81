# A merge destroyed another's kept values with no warning

Found by independent model-run testing of 03e44ccd. An index was requested. Another branch dropped a column of that table, and merged. The index was approved and applied, which ended the chance to revert the drop. The warning appeared only after the swap.

**Cause.** Warnings were stored at the request, and worked out again only at the merge's turn. `diff` never had this one.

**Fix.** The diff and the status of an open merge work their warnings out when asked. They also name other open merges of the same tables that destroy values, since any of those may swap first.
The merges so named are part of the approval's scope. A merge that would destroy the kept values of any other is held until it is approved again, or that chance has ended.

It is not held where the earlier merge keeps no values, as after `ADD COLUMN`. Nothing is lost then, and holding would break the promise that approved merges of one table queue and keep their approvals. The warning is still shown.

**A sibling.** Direct DDL on one of the tables ended the chance in silence. It sends a notice with SQLSTATE `01000`.

**Tests.** `ApprovalTest.aMergeDestroysKeptValuesOnlyIfItsApproverWasTold`, `RevertWindowTest.directDdlWarnsOfTheChanceThatItEnds`.
