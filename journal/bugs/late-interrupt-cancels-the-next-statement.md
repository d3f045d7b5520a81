# A cancel could end a later statement of the same transaction

**Found by:** The project's own records.

**How it showed.** By reasoning, and then in a test: a statement is cancelled, the client rolls back to a savepoint and goes on, and the cancel's message reaches the shard late. The next statement fails with `57014`.

**Cause.** `Interrupt` named a transaction and no statement, and the router repeats it for 20 s.

**Fix.** It is sent only for a lone write, whose id names one statement. In a transaction the gateway already undoes a cancelled statement with a numbered step, which stops it, and which the shard refuses once it has seen a later one.

**Test.** `CommitProtocolTest.aCancelThatArrivesLateSparesTheNextStatementOfItsTransaction`.
