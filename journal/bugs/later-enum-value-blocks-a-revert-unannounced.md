# A later `ADD VALUE` blocked a revert with no warning

Seen by independent model-run testing of 03e44ccd. A merge drops a table or column of an enum type, and a later merge adds a value to the type. The kept rows have the type's old version, so the revert is refused. The later merge touched none of the first one's tables, and gave no warning.

**Cause.** The warning looked only for shared tables.

**Fix.** It also looks for enums that the earlier merge changed, or that its old tables use (`Keeping.endsChance`). So such a merge warns, and is [held if its approver was not told](earlier-request-ends-a-revert-unannounced.md).
The revert is still refused once the type has changed, as documented. Reverting the later merge first brings the old version back.

**Test.** `ApprovalTest.aChangeOfAnEnumThatARevertNeedsCountsAsEndingIt`.
