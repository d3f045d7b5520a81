# A deleted row returned at the branch's own merge

**Found by:** Independent model-run testing of a7eaf504.

**How it showed.** A branch had given two tables a new key, and deleted 200,000 rows of one and a row of the other. Another branch merged the first key, and this one's merge followed at once.
Production then changed the deleted row's former key. The row was back for good, and `branch verify` found nothing. No fault was needed.

**Cause.** The branch stood still while its hidden keys moved. The feed did not wait for a switch that had no base yet, so the second table's keys moved by later rows.

**Fix.** [Hidden keys no longer move](../known-by-the-branchs-key.md).

**Tests.** The script of this name, and `OwnWritesTest.theMergeOfTheBranchsOwnKeyLeavesItsHiddenKeysAlone`.
