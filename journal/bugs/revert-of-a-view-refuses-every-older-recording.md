# A revert of a view made every older branch's recording refuse

Found by reading, in the project's own records. After the revert of a merge that changed no table, `record-migrations` refused branches that had never had its schema.

**Cause.** A branch counted as based on a merge if production had changed none of that merge's tables since its base. With no tables, that always held.

**Fix.** The branch's base must also be later than the version that the merge changed.

**Not taken.** A branch that did have the reverted schema is still refused, even if it lists none of that merge's migrations. It may have given up an equal edit under another name, or run it to no effect, and neither leaves a trace. The refusal lists the statements.

**Test.** `MigrationToolsTest.aRevertOfAViewLeavesOlderBranchesTheirRecording`.
