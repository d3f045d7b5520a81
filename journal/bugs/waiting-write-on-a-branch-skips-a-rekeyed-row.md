# On a branch, a waiting write skipped a row that got a new key

**Found by:** Independent model-run testing of b42ca4f9. No release had it.

**How it showed.** One transaction changed the key of a row that was still production's. An `UPDATE`, `DELETE` or `FOR UPDATE` that waited for it then took no row.

**Cause.** [A fix](open-transaction-misses-the-row-after-its-undone-insert.md) keeps a statement at a key whose row is still production's. It asked only whether the branch has an own row there, and a key that the branch hides has none either.

**Fix.** Production's row must still show at that key.

**Test.** `FedRowsTest.aWaitingWriteFollowsProductionsRowToTheKeyThatTheBranchGivesIt`, and the script.
