# A revert undoes an update that never matched

**What happened.** After the merge of `UPDATE t SET n = n * -1 WHERE n < 0`, a client inserted 7. The revert made it -7. No release had it.

**Cause.** Both 7 and -7 lead to 7, and working backwards was tried first.

**Fix.** A value that the updates would leave alone stays.

**Test.** `MigrationSessionsTest.aFillKeepsALaterValueThatTwoOldOnesLeadTo`. Such a value [now blocks the revert](revert-keeps-an-ambiguous-value.md).
