# An open write doubled a row after another branch's new key

**Found by:** Independent model-run testing of 3419548c.

**How it showed.** A branch had a key of its own, and an open transaction had updated a row. Another branch merged a new key, and production moved the row. The transaction saw it twice, a second writer did not wait, and the row stayed doubled.

**Cause.** Locks and writes name such a row by production's key. The holds move to a new key at production's swap, which is no swap of the branch, so nothing told its open transactions.

**Fix.** A transaction notes under which naming it has locked rows of each table (`FoundRows`), also in its saved copy. Each step, each turn of a statement and the commit's last check compare that with the present one, and it fails with `40001`,
as at any other new key. A lone statement is run again. Transactions that only insert, and those of branches that keep the anchor's key, go on.

**Test.** `BranchTransactionsTest.itFailsIfProductionTakesAnotherKeyForTheRowsThatItFound`.

**Along the way.** Renaming the locks needs a lookup by the old key, which production no longer has. Failing the transactions at the moment of the move needs a hook in each of the six commands that can end in one.
