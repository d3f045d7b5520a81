# COPY ignored its transaction's DDL

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `COPY FROM` drew 1 and 2 after a pending `RESTART`, and `COPY TO` wrote a recreated table by the dropped one's columns.

**Cause.** Both read the committed schema directly.

**Fix.** They take sequences, types and new tables from the transaction, as other statements do.

On a branch, a pending `RESTART` above the branch's own start was ignored until [a later fix](first-insert-undoes-an-identitys-lower-start.md).

**Test.** `OneInstantTest.copySeesItsTransactionsDdl`.
